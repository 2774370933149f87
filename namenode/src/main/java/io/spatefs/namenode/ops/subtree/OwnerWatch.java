package io.spatefs.namenode.ops.subtree;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;

/**
 * The watch id of the root, which stays the same only while no inode changes its owner (D4). One
 * copy thus replaces those of any number of inodes. It is set only on demand, so that a chown
 * rarely has to write the root.
 */
public final class OwnerWatch {
  /** Lets the chown that has removed the id decide before a delete sets it again. */
  private static final Duration UNWATCHED_HOLD = Duration.ofMillis(100);

  private OwnerWatch() {}

  /** Returns the watch id as of this run, which is not 0. A new one stays for {@code hold}. */
  public static long requireWatchId(Transaction transaction, Duration hold) {
    return awaitState(transaction, true, hold);
  }

  /** Returns once this run may change the owner of an inode. */
  public static void prepareOwnerChange(Transaction transaction) {
    awaitState(transaction, false, UNWATCHED_HOLD);
  }

  /** Runs {@code watch_inode_owners} in the root's partition. */
  public static PartitionReply.Builder updateWatchId(Transaction transaction, boolean watched) {
    EntryRow parent = transaction.resolveParent(Principal.SERVER, SpatePath.ROOT);
    EntryRow root = transaction.getEntry(parent, Name.MIN);
    if ((root.getWatchId() != 0) != watched) {
      long watchId = watched ? transaction.allocateId() : 0;
      transaction
          .getWrites()
          .putEntry(parent, Name.MIN, root.toBuilder().setWatchId(watchId).build());
    }
    return PartitionReply.newBuilder().setStatus(Status.OK);
  }

  private static long awaitState(Transaction transaction, boolean watched, Duration hold) {
    long watchId = transaction.resolveDirectory(Principal.SERVER, SpatePath.ROOT).getWatchId();
    if ((watchId != 0) == watched) {
      return watchId;
    }
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setPartition(Partitioning.ROOT_PARTITION)
            .setWatchInodeOwners(watched)
            .setHoldMillis((int) hold.toMillis())
            .build();
    transaction.getCalls().callWithoutLocks(request);
    // Another operation has reverted the change.
    throw transaction.getCalls().repeatCall(request);
  }
}
