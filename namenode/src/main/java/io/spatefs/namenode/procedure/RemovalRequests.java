package io.spatefs.namenode.procedure;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.Operations;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import org.jspecify.annotations.Nullable;

/** The owner's answers that order the removal of a directory and additions to it (L8). */
public final class RemovalRequests {
  private RemovalRequests() {}

  /**
   * Answers a confirmation or an inspection within the calling transaction, whose own commit is
   * then the fence (L7). Returns null for other kinds of {@code request}.
   */
  public static PartitionReply.@Nullable Builder answerInline(
      OwnerTransaction caller, PartitionRequest request) {
    try {
      return switch (request.getKindCase()) {
        case CONFIRM_DIRECTORY -> confirmDirectory(caller, request);
        case INSPECT_DIRECTORY -> inspectDirectory(caller, request);
        default -> null;
      };
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.getStatus())) {
        throw e;
      }
      return PartitionReply.newBuilder().setStatus(e.getStatus());
    }
  }

  static PartitionReply.Builder inspectDirectory(
      OwnerTransaction transaction, PartitionRequest request) {
    PartitionReply.Builder summary = Operations.createOperation(request).run(transaction);
    if (summary.getEntryCount() == 0 && request.getName().isEmpty()) {
      stopAdditions(transaction, request.getDirectory());
    }
    return summary;
  }

  /**
   * Makes later additions to {@code directory} ask whether it exists. Suspends while an earlier one
   * is unfinished, because a listing omits an intent that is not in doubt yet.
   */
  static void stopAdditions(OwnerTransaction transaction, EntryRow directory) {
    transaction.getPartition().recordPossibleRemoval(directory);
    Lock lock =
        transaction
            .getPartition()
            .getLocks()
            .findInRange(directory.getId(), Name.MIN, Name.MAX, Lock.Mode.WRITE);
    if (lock != null) {
      throw transaction.suspendOn(lock);
    }
  }

  /** Answers {@code OK} only if any removal of the directory has yet to inspect or reclaim it. */
  static PartitionReply.Builder confirmDirectory(
      OwnerTransaction transaction, PartitionRequest request) {
    Name name = Name.decode(request.getName());
    Lock lock = transaction.getPartition().getLocks().find(request.getDirectory().getId(), name);
    if (lock != null) {
      throw transaction.suspendOn(lock);
    }
    return Operations.createOperation(request).run(transaction);
  }
}
