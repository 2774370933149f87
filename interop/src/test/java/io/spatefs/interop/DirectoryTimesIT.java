package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A directory has one mtime, through every interface and call. */
class DirectoryTimesIT {
  private static final Instant PAST = Instant.parse("2001-02-03T04:05:06Z");

  private final String parent = "/times-" + UUID.randomUUID();
  private final String directory = parent + "/d";
  private TestCluster cluster;
  private Path config;
  private SpateClient client;
  private long childMicros;

  @BeforeEach
  void addChildToBackdatedDirectory() throws IOException {
    cluster = TestCluster.getShared();
    config = cluster.getUserConfig("alice");
    client = SpateClient.connect(config);
    client.mkdirs(directory);
    client.setAttributes(directory, new AttributeChanges().setMtime(PAST));
    childMicros = client.create(directory + "/child").getMtimeMicros();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void agreesAcrossInterfaces() throws IOException {
    long millis = childMicros / 1_000;
    try (HadoopDriver hadoop = new HadoopDriver(config.toString())) {
      FileSystem fileSystem = hadoop.fileSystem;
      var path = new org.apache.hadoop.fs.Path(directory);
      assertThat(fileSystem.getFileStatus(path).getModificationTime()).isEqualTo(millis);
      assertThat(fileSystem.listStatus(path.getParent())[0].getModificationTime())
          .isEqualTo(millis);
    }
    var gateway = new WebHdfsDriver(cluster.getGatewayUrl(0), cluster.getToken("alice"));
    for (String target :
        new String[] {"/d?op=GETFILESTATUS", "?op=LISTSTATUS", "?op=LISTSTATUS_BATCH"}) {
      assertThat(gateway.sendRequest("GET", parent + target))
          .contains("\"modificationTime\":" + millis);
    }
    assertThat(TestCluster.runSpate(config, "fs", "stat", "-c", "%Y", directory))
        .isEqualTo(millis / 1_000 + "\n");
    assertThat(TestCluster.runSpate(config, "fs", "ls", "-l", parent))
        .doesNotContain(" 2001-", " 1970-", " 1969-");
    Path mounted = Path.of(cluster.getMount("alice", config) + directory);
    assertThat(Files.getLastModifiedTime(mounted).to(TimeUnit.MICROSECONDS)).isEqualTo(childMicros);
  }

  @Test
  void returnsOrOmitsTheSameTimeInEveryCall() throws IOException {
    assertThat(
            new Attributes[] {
              client.stat(directory),
              client.list(parent).iterator().next().attributes(),
              client.mkdirs(directory),
              client.setAttributes(directory, new AttributeChanges().setMode(0750)),
              client.rename(directory, parent + "/moved"),
              client.rename(parent + "/moved", directory)
            })
        .extracting(Attributes::getMtimeMicros)
        .containsOnly(childMicros);
    assertThat(
            new Attributes[] {
              client.withoutDirectoryTimes().stat(directory),
              client.withoutDirectoryTimes().list(parent).iterator().next().attributes(),
              Attributes.parseFrom(
                  client.execute(Requests.stat(SpatePath.parse(directory))).getAttributes())
            })
        .extracting(Attributes::getMtimeMicros)
        .containsOnly(0L);
    assertThat(client.delete(directory, true).getMtimeMicros()).isEqualTo(childMicros);
  }

  @Test
  void keepsExplicitTimeUntilNextChildChange() throws IOException {
    client.setAttributes(directory, new AttributeChanges().setMtime(PAST));
    assertThat(client.stat(directory).getMtimeMicros()).isEqualTo(PAST.toEpochMilli() * 1_000);
    client.delete(directory + "/child");
    assertThat(client.stat(directory).getMtimeMicros()).isGreaterThan(childMicros);
  }

  @Test
  void listsDirectoryWithItsTimeWhileItIsRenamed() throws IOException {
    for (int index = 0; index < 50; index++) {
      CompletableFuture<Attributes> rename =
          client
              .getAsyncClient()
              .rename(index == 0 ? directory : directory + index, directory + (index + 1), false);
      while (!rename.isDone()) {
        assertThat(client.list(parent).stream().map(DirectoryEntry::attributes))
            .extracting(Attributes::getMtimeMicros)
            .containsExactly(childMicros);
      }
      rename.join();
    }
  }
}
