package io.spatefs.namenode.procedure;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the clients that outlived a restore. Their writers, locks, handles and content versions
 * belong to a history that the cluster no longer has.
 */
final class RestoreFence {
  /** Null until this lease generation has run a request as an owner, or has relayed one. */
  private @Nullable Long restoreId;

  Operation<ClientReply.Builder> guardOperation(
      Operation<ClientReply.Builder> operation, ClientRequest request) {
    return new Operation<>() {
      // A read replica has no header, so it leaves any doubt to the owner.
      private final boolean verified = operation.isReplicaRead() && isAccepted(request);

      @Override
      public ClientReply.Builder run(Transaction transaction) {
        if (!verified) {
          restoreId = transaction.getHeader().getRestoreId();
          if (!isAccepted(request)) {
            throw new OperationException(
                Status.CLUSTER_RESTORED,
                "the cluster was restored from a backup while this client ran; restart the program, mount or gateway");
          }
        }
        return operation.run(transaction);
      }

      @Override
      public boolean isPoll() {
        return operation.isPoll();
      }

      @Override
      public boolean isReplicaRead() {
        return verified;
      }
    };
  }

  /** A restore ends every lease generation, but not every process. */
  void clearRestoreId() {
    restoreId = null;
  }

  /** The id is not part of a stored outcome, which a restore may carry to another cluster. */
  ClientReply.Builder addRestoreId(ClientReply.Builder reply) {
    if (reply.hasRestoreId()) {
      restoreId = reply.getRestoreId();
    } else if (restoreId != null && !Statuses.isRetryable(reply.getStatus())) {
      reply.setRestoreId(restoreId);
    }
    return reply;
  }

  private boolean isAccepted(ClientRequest request) {
    return restoreId != null && (!request.hasRestoreId() || request.getRestoreId() == restoreId);
  }
}
