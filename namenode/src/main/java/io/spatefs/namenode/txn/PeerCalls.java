package io.spatefs.namenode.txn;

import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of a {@link Transaction} to the owners of partitions. */
public interface PeerCalls {
  /** Returns the replies of partitions' owners, none of which is a retryable refusal. */
  List<PartitionReply> callAll(List<PartitionRequest> requests);

  /**
   * Like {@link #callAll}. The peer inherits the priority of the locks that the transaction holds.
   */
  default PartitionReply call(PartitionRequest request) {
    return callAll(List.of(request)).getFirst();
  }

  /**
   * Sends the read {@code request} if the transaction has waited for a lock and holds none. Returns
   * the reply if all that this run has read was valid when it was computed, and otherwise null.
   */
  default @Nullable PartitionReply callIfContended(PartitionRequest request) {
    return null;
  }

  /** Like {@link #call}, for a peer that locks ancestors. Releases all locks if it has to wait. */
  PartitionReply callWithoutLocks(PartitionRequest request);

  /** Returns what to throw so that a later run sends {@code request} again. */
  RuntimeException repeatCall(PartitionRequest request);
}
