package io.spatefs.store;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.PartitionHeader;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Gives every partition a new {@code restore_id} after a salvage. As after a restore, running
 * clients and earlier backups have a history that the store has lost. Every shard needs a leader.
 */
final class SalvageCompletion {
  private static final int THREAD_COUNT = 256;

  private SalvageCompletion() {}

  /** Returns false, and changes nothing, if no salvage is incomplete. */
  static boolean completeSalvage(StoreAdmin admin) {
    List<Boolean> marked;
    try (StoreCut cut = admin.openCut()) {
      marked =
          mapPartitions(
              admin,
              partition ->
                  Messages.parse(PartitionHeader.parser(), cut.readState(partition).getHeader())
                      .getSalvageIncomplete());
    }
    if (!marked.contains(true)) {
      return false;
    }
    long restoreId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    // The marked partitions are last, so an interruption leaves a marker.
    for (boolean markedPass : new boolean[] {false, true}) {
      var _ =
          mapPartitions(
              admin,
              partition -> {
                if (marked.get(partition) == markedPass) {
                  writeRestoreId(admin, partition, restoreId);
                }
                return partition;
              });
    }
    return true;
  }

  private static void writeRestoreId(StoreAdmin admin, int partition, long restoreId) {
    try (PartitionLoader loader = PartitionLoader.open(admin, partition)) {
      loader.commitHeader(
          Messages.parse(PartitionHeader.parser(), loader.getHeader()).toBuilder()
              .setRestoreId(restoreId)
              .clearSalvageIncomplete()
              .build()
              .toByteString());
    }
  }

  private static <T> List<T> mapPartitions(StoreAdmin admin, IntFunction<T> function) {
    ExecutorService executor =
        Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofVirtual().factory());
    try {
      List<CompletableFuture<T>> results =
          IntStream.range(0, admin.getPartitionCount())
              .mapToObj(
                  partition ->
                      CompletableFuture.supplyAsync(() -> function.apply(partition), executor))
              .toList();
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw new StoreException("the salvage is incomplete; repeat the command", e);
    } finally {
      executor.shutdownNow();
    }
  }
}
