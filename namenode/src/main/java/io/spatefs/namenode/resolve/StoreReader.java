package io.spatefs.namenode.resolve;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.partition.OwnedPartitions;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;

/** Sends the store reads of owned partitions, and bounds how many are pending. */
public final class StoreReader {
  private final Environment environment;
  private final OwnedPartitions partitions;
  private int pendingCount;

  public StoreReader(Environment environment, OwnedPartitions partitions) {
    this.environment = environment;
    this.partitions = partitions;
  }

  /** Throws a retryable error if too many reads are pending. */
  public void requireCapacity() {
    requireCapacity(/* scan= */ false);
  }

  /** The reads of a {@code scan} leave half of the bound to the others. */
  public void requireCapacity(boolean scan) {
    if (pendingCount >= Math.ceilDiv(environment.options().maxPendingOperations(), scan ? 2 : 1)) {
      throw new OperationException(Status.OVERLOADED, "too many store reads are pending");
    }
  }

  /**
   * Abandons the partition if it has a later epoch. If reads queue, {@code urgent} ones go first.
   */
  public void read(
      OwnedPartition owner, Read.Builder read, boolean urgent, Consumer<ReadResult> callback) {
    pendingCount++;
    environment.meter().recordStoreRead();
    environment
        .store()
        .read(
            read.setUrgent(urgent).build(),
            result -> {
              pendingCount--;
              if (result.getFenced() && partitions.getOwned(owner.getIndex()) == owner) {
                partitions.abandon(owner.getIndex());
              }
              callback.accept(result);
            });
  }
}
