package io.spatefs.s3;

import static io.spatefs.testing.FaultProxy.Fault.DISCONNECT;
import static io.spatefs.testing.FaultProxy.Fault.LOSE_REPLY;
import static io.spatefs.testing.FaultProxy.Fault.NONE;
import static io.spatefs.testing.FaultProxy.Fault.THROTTLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.content.BlobName;
import io.spatefs.client.content.BlobStore.Deleter;
import io.spatefs.client.content.ParallelTasks;
import io.spatefs.testing.FaultProxy;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FencedDeleterTest extends BucketFixture {
  private static final String BATCH_REQUEST = "^POST .*[?]delete";

  private final CompletableFuture<FaultProxy.Fault> release = new CompletableFuture<>();

  @Test
  void blobsOfSeveralListingPagesAreDeletedInBatches() throws IOException {
    List<BlobName> names = IntStream.range(0, 1100).mapToObj(BucketFixture::createName).toList();
    new ParallelTasks("writer", 8)
        .runAll(
            names,
            blob ->
                bucket.execute(
                    "write", client -> bucket.writeText(client, blob.formatPath(), "x", true)));
    assertThat(listBlobs()).containsExactlyInAnyOrderElementsOf(names);

    store.beginDeletion().deleteBlobs(names.subList(1, names.size()));

    assertThat(listBlobs()).containsExactly(names.get(0));
    assertThat(proxy.findRequests(BATCH_REQUEST)).hasSize(5);
    assertThat(listPaths(FencedDeleter.INTENT_PREFIX)).isEmpty();
  }

  @Test
  void batchIsRepeatedAndOnlyAnAttemptWithoutAReplyKeepsItsIntent() throws IOException {
    writeBlob(name, new byte[1]);
    proxy.injectFaults(request -> request.matches(BATCH_REQUEST), THROTTLE, DISCONNECT, LOSE_REPLY);

    store.beginDeletion().deleteBlobs(List.of(name));

    assertThat(listBlobs()).isEmpty();
    assertThat(listPaths(FencedDeleter.INTENT_PREFIX)).hasSize(2);
  }

  @Test
  void collectorThatIsPausedBeforeItsIntentDeletesNothingAfterARestore() throws IOException {
    FutureTask<Integer> deletion = startPausedDeletion("^PUT .*/deletions/");

    reassignStore();
    release.complete(NONE);

    assertThatThrownBy(deletion::get).hasMessageContaining("spate-cluster has changed");
    assertThat(listBlobs()).containsExactly(name);
    assertThat(listPaths(FencedDeleter.INTENT_PREFIX)).isEmpty();
  }

  @Test
  void restoreIsRefusedWhileABatchIsOnItsWay() throws Exception {
    FutureTask<Integer> deletion = startPausedDeletion(BATCH_REQUEST);

    assertThatThrownBy(this::reassignStore).hasMessageContaining("may still delete blobs");
    release.complete(NONE);
    deletion.get();

    reassignStore();
    assertThat(listBlobs()).isEmpty();
  }

  private void reassignStore() throws IOException {
    store.readClusterMarker().reassignStore(7, List.of());
  }

  private FutureTask<Integer> startPausedDeletion(String pausedRequest) throws IOException {
    writeBlob(name, new byte[1]);
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    proxy.setRule(
        request -> request.matches(pausedRequest) && paused.complete(true) ? release.join() : NONE);
    Deleter deleter = store.beginDeletion();
    FutureTask<Integer> deletion = new FutureTask<>(() -> deleter.deleteBlobs(List.of(name)));
    new Thread(deletion).start();
    paused.join();
    return deletion;
  }
}
