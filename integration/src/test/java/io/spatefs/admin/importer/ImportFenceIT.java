package io.spatefs.admin.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.spatefs.admin.content.ContentStore;
import io.spatefs.admin.source.Adoption;
import io.spatefs.admin.source.DirectoryReader;
import io.spatefs.admin.source.SourceTree;
import io.spatefs.admin.source.StagedTree;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.FileContents;
import io.spatefs.integration.Cli;
import io.spatefs.integration.SharedCluster;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Interferes with an online import at fixed points of its progress. */
class ImportFenceIT {
  @TempDir Path directory = Path.of("");
  private LocalCluster cluster;
  private SpateClient client;
  private String parent;
  private String top;
  private Path tree;

  @BeforeEach
  void createSource() throws IOException {
    cluster = SharedCluster.get();
    client = SharedCluster.connect();
    parent = SharedCluster.createDirectory();
    top = parent + "/top";
    tree = Files.createDirectory(directory.resolve("tree"));
    // Too large to be inline, so that a copy creates blobs.
    String text = "private".repeat(ExtentMap.MAX_INLINE_BYTES);
    Files.writeString(tree.resolve("a"), text);
    Files.writeString(tree.resolve("b"), text);
  }

  /** Other tests run fsck on this cluster after the source is gone. */
  @AfterEach
  void deleteImport() throws IOException {
    try (SpateClient _ = client) {
      client.delete(parent, true);
    }
  }

  @Test
  void laterImportStopsTheRunningOne() throws IOException {
    Executable secondImport =
        () -> {
          runImport(null, () -> {});
          client.delete(top + "/a");
        };
    assertThatThrownBy(() -> runImport(null, secondImport)).hasMessageContaining("another import");
    assertThat(client.listPage(top, 10, null).getNamesCount()).isOne();
  }

  @Test
  void interruptedAbandonStopsTheImportAndPreventsItsResumption() throws IOException {
    Executable abandon =
        () -> {
          try (ImportLock _ = new OnlineRemoval(client).stopImport(SpatePath.parse(top))) {
            // The command is interrupted before it walks the tree.
          }
        };
    assertThatThrownBy(() -> runImport(null, abandon)).hasMessageContaining("another import");
    assertThat(client.listPage(top, 10, null).getNamesCount()).isZero();
    assertThatThrownBy(() -> runImport(null, () -> {})).hasMessageContaining("repeat --abandon");
    Cli.runInProcess(cluster, "import", "--abandon", top).requireOutput();
  }

  @Test
  void copyWritesNothingIntoAReplacedDestination() throws IOException {
    client.mkdir(parent + "/own");
    client.create(parent + "/own/a");
    client.create(parent + "/own/b");
    BlobStore blobs =
        interceptFirstCall(
            BlobStore.class,
            new DirectoryBlobStore(cluster.loadSettings()),
            "createBlob",
            () -> {
              await()
                  .atMost(Duration.ofMinutes(1))
                  .until(() -> client.listPage(top, 10, null).getNamesCount() == 2);
              client.rename(top, parent + "/old");
              client.rename(parent + "/own", top);
            });
    try (FileContents files = new FileContents(client, blobs)) {
      assertThatThrownBy(() -> runImport(files, () -> {})).hasMessageContaining("id mismatch");
    }
    assertThat(client.stat(top + "/a").getSize() + client.stat(top + "/b").getSize()).isZero();
  }

  /** Runs {@code interference} once the import has marked its top directory. */
  private void runImport(@Nullable FileContents files, Executable interference) throws IOException {
    SpatePath destination = SpatePath.parse(top);
    try (SourceTree source =
            StagedTree.stageEntries(
                new DirectoryReader(tree, Adoption.READ_ONLY, 1, _ -> {}),
                destination,
                directory,
                _ -> {});
        var progress = new ProgressMeter("entries", new PrintWriter(Writer.nullWriter()))) {
      var job =
          new ImportJob(
              interceptFirstCall(SourceTree.class, source, "visitChildren", interference),
              destination,
              new ContentStore(cluster.loadSettings()),
              files != null,
              null,
              1,
              progress);
      OnlineImport.importTree(client, job, files);
    }
  }

  private static <T> T interceptFirstCall(
      Class<T> type, T target, String methodName, Executable action) {
    AtomicBoolean called = new AtomicBoolean();
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (method.getName().equals(methodName) && !called.getAndSet(true)) {
            action.execute();
          }
          return method.invoke(target, arguments);
        });
  }
}
