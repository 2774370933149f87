package io.spatefs.admin.salvage;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.task.ThreadOption;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import io.spatefs.store.StoreException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Runs {@link NamespaceRepair} after a salvage, and then gives every partition a new {@code
 * restore_id}. As after a restore, running clients and earlier backups have a history that the
 * store has lost. Every shard needs a leader.
 */
final class SalvageCompletion {
  private static final int THREAD_COUNT = 256;

  private SalvageCompletion() {}

  /** Returns false, and changes nothing, if no salvage is incomplete. */
  static boolean completeSalvage(StoreAdmin admin, Consumer<String> output) throws IOException {
    List<ByteString> headers;
    List<Boolean> marked;
    Map<Integer, Map<ByteString, ByteString>> writes;
    try (StoreCut cut = admin.openCut()) {
      CutRows rows = new CutRows(cut);
      headers = mapPartitions(admin, rows::readHeader);
      marked =
          headers.stream()
              .map(
                  header -> Messages.parse(PartitionHeader.parser(), header).getSalvageIncomplete())
              .toList();
      if (!marked.contains(true)) {
        return false;
      }
      writes =
          NamespaceRepair.planWrites(
              rows, marked::get, new ThreadOption().getThreadCount(), output);
    }
    writes.forEach((partition, rows) -> writeRows(admin, partition, headers.get(partition), rows));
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

  /** An empty value in {@code rows} deletes its key. */
  private static void writeRows(
      StoreAdmin admin,
      int partition,
      ByteString expectedHeader,
      Map<ByteString, ByteString> rows) {
    try (PartitionLoader loader = PartitionLoader.open(admin, partition)) {
      // Every mutation of a namenode stores its time in the header.
      if (!loader.getHeader().equals(expectedHeader)) {
        throw new StoreException(
            "partition "
                + partition
                + " changed during the salvage; stop the coordinators and namenodes, and repeat the command");
      }
      rows.forEach(
          (key, value) -> {
            if (value.isEmpty()) {
              loader.deleteRow(Table.NAMESPACE, key);
            } else {
              loader.addRow(Table.NAMESPACE, key, value);
            }
          });
      loader.commitHeader(expectedHeader);
    }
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
