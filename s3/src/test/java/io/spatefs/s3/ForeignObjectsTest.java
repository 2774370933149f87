package io.spatefs.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A prefix can hold other objects, such as those of a cluster with a longer prefix. */
class ForeignObjectsTest extends BucketFixture {
  @Test
  void collectorDeletesOnlyTheRecordsOfWriters() throws IOException {
    List<String> paths =
        List.of(
            "discarded/sample.fastq",
            "discarded/spate-cluster",
            "discarded/" + createName(2).formatPath(),
            "discarded/" + createName(3).formatPath() + "/notes");
    writeObjects(paths);
    DiscardedBlobs.addBlob(bucket, name, UUID.randomUUID().toString());

    // The server's Date header has whole seconds, so a new object can have a negative age.
    store.beginDeletion().deleteAbandonedUploads(Duration.ofSeconds(-2));

    assertThat(listPaths(DiscardedBlobs.PREFIX)).containsExactlyInAnyOrderElementsOf(paths);
  }

  @Test
  void otherObjectsAreNoIntents() throws IOException {
    writeObjects(List.of("deletions/sample.vcf", "deletions/" + UUID.randomUUID()));

    store.readClusterMarker().reassignStore(7, List.of());

    assertThat(store.readClusterMarker().clusterId()).isEqualTo(7);
  }

  private void writeObjects(List<String> paths) throws IOException {
    for (String path : paths) {
      bucket.execute("write", client -> bucket.writeText(client, path, "data", true));
    }
  }
}
