package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.SpateClient;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.SyntheticNamespace;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportIT {
  private static final String SPECIFICATION = "files=10000";

  @Test
  void killedImportStaysPrivateAndResumes() throws Exception {
    LocalCluster cluster = SharedCluster.get();
    String top = SharedCluster.createDirectory() + "/imported";
    var namespace = SyntheticNamespace.parse(SPECIFICATION);
    try (SpateClient client = SharedCluster.connect()) {
      Process importer =
          new ProcessBuilder(
                  Cli.ROOT + "/bin/spate",
                  "import",
                  "--config=" + cluster.getClientConfig(),
                  "--synthetic",
                  SPECIFICATION,
                  top)
              .start();
      try {
        while (importer.isAlive()
            && client
                .getAsyncClient()
                .stat(top + namespace.getPath(1))
                .handle((_, error) -> error != null)
                .join()) {
          Thread.sleep(1);
        }
      } finally {
        importer.destroyForcibly().waitFor();
      }
      assertThat(client.stat(top).getMode()).isZero();
      Cli.runInProcess(cluster, "import", "--synthetic=files=1", top)
          .assertError("not an unfinished import of this source");

      Cli.runInProcess(cluster, "import", "--synthetic", SPECIFICATION, top).requireOutput();
      List<CompletableFuture<Attributes>> entries =
          LongStream.range(0, namespace.getEntryCount())
              .mapToObj(index -> client.getAsyncClient().stat(top + namespace.getPath(index)))
              .toList();
      for (int index = 0; index < entries.size(); index++) {
        assertThat(listImportedValues(entries.get(index).join()))
            .isEqualTo(listImportedValues(namespace.getAttributes(index)));
      }
    }
    Cli.runInProcess(cluster, "import", "--synthetic", SPECIFICATION, top)
        .assertError("already exists");
  }

  @Test
  void importsListingWithLink(@TempDir Path directory) throws IOException {
    Path listing =
        Files.writeString(directory.resolve("listing"), "l\t777\tann\tlab\t1\t5\tlink\t../x\n");
    String top = SharedCluster.createDirectory() + "/imported";
    Cli.runInProcess(SharedCluster.get(), "import", "--listing=" + listing, top).requireOutput();
    try (SpateClient client = SharedCluster.connect()) {
      assertThat(client.stat(top + "/link"))
          .extracting(
              Attributes::getSymlinkTarget, Attributes::getOwner, Attributes::getMtimeMicros)
          .containsExactly("../x", "ann", 5_000_000L);
    }
  }

  private static List<Object> listImportedValues(Attributes entry) {
    return List.of(
        entry.getType(),
        entry.getMode(),
        entry.getOwner(),
        entry.getGroup(),
        entry.getSize(),
        entry.getMtimeMicros());
  }
}
