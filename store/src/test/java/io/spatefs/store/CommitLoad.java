package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Commit;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.StoreOperation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps a chain of commits running on each of the first partitions, and checks what is stored. */
final class CommitLoad {
  static final int PARTITION_COUNT = 12;

  private final TestCluster cluster;
  private final BlockingStore store;
  private final AtomicLongArray acknowledged = new AtomicLongArray(PARTITION_COUNT);
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicInteger fencedCount = new AtomicInteger();
  private volatile Mutation padding = BlockingStore.createPut("padding", "");
  private volatile boolean stopped;

  CommitLoad(TestCluster cluster) {
    this.cluster = cluster;
    this.store = cluster.getStore();
    IntStream.range(0, PARTITION_COUNT).forEach(partition -> store.claim(partition, 0, 1));
    startCommits();
  }

  void startCommits() {
    stopped = false;
    runningCount.set(PARTITION_COUNT);
    store.loop().execute(() -> IntStream.range(0, PARTITION_COUNT).forEach(this::sendCommit));
  }

  /** Makes each commit grow the log, but not the rows, by {@code byteCount}. */
  void setPaddingBytes(int byteCount) {
    padding = BlockingStore.createPut("padding", "x".repeat(byteCount));
  }

  private void sendCommit(int partition) {
    long sequence = acknowledged.get(partition) + 1;
    Commit commit =
        BlockingStore.createCommit(
            partition, 1, sequence, BlockingStore.createPut(formatKey(sequence), ""), padding);
    store
        .store()
        .commit(
            commit,
            result -> {
              acknowledged.set(partition, sequence);
              fencedCount.addAndGet(result == MetadataStore.CommitResult.FENCED ? 1 : 0);
              if (stopped) {
                runningCount.decrementAndGet();
              } else {
                store.loop().schedule(Duration.ofMillis(5), () -> sendCommit(partition));
              }
            });
  }

  private static String formatKey(long sequence) {
    return "%08d".formatted(sequence);
  }

  long getCommitCount() {
    return IntStream.range(0, PARTITION_COUNT).mapToLong(acknowledged::get).sum();
  }

  /** Waits until every partition has had {@code commitCount} more commits acknowledged. */
  void awaitCommits(int commitCount) {
    long[] targets =
        IntStream.range(0, PARTITION_COUNT)
            .mapToLong(partition -> acknowledged.get(partition) + commitCount)
            .toArray();
    TestCluster.pollUntil(
        "commits are acknowledged",
        () ->
            IntStream.range(0, PARTITION_COUNT)
                .allMatch(partition -> acknowledged.get(partition) >= targets[partition]));
  }

  void stopCommits() {
    stopped = true;
    TestCluster.pollUntil("no commit is in flight", () -> runningCount.get() == 0);
  }

  /** Stops, and checks that every replica has exactly the acknowledged commits. */
  void verifyReplicas() {
    awaitCommits(3);
    stopCommits();
    assertThat(fencedCount).as("commits whose predecessor was lost").hasValue(0);
    StoreStatus status = cluster.waitUntil(StoreStatus::isHealthy);
    ShardLayout layout = ShardLayout.fromSettings(cluster.getSettings());
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long sequence = acknowledged.get(partition);
      var scan =
          StoreOperation.newBuilder()
              .setPartition(partition)
              .setRead(
                  BlockingStore.createScan(partition, 1, sequence).setEndKey(padding.getKey()));
      List<ByteString> expectedKeys =
          Stream.iterate(1L, key -> key + 1)
              .limit(sequence)
              .map(key -> BlockingStore.toBytes(formatKey(key)))
              .toList();
      for (String address : status.shards().get(layout.getShard(partition)).getVoterAddresses()) {
        TestCluster.pollUntil(
            address + " has caught up", () -> cluster.executeOnNode(address, scan).hasRows());
        assertThat(cluster.executeOnNode(address, scan).getRows().getKeysList())
            .isEqualTo(expectedKeys);
      }
    }
  }
}
