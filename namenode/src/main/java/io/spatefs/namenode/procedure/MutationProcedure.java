package io.spatefs.namenode.procedure;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.WriterPathTracker;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryPaths;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's operation that takes effect exactly once, because its outcome is stored with its
 * writes.
 */
final class MutationProcedure extends ClientProcedure {
  private final DeduplicationTable outcomes;
  private final AuditLog auditLog;
  private final boolean poll;
  private DeduplicationTable.@Nullable Registration registration;

  MutationProcedure(
      Operation<ClientReply.Builder> operation,
      ClientRequest request,
      Principal principal,
      Consumer<ClientReply.Builder> responder,
      DeduplicationTable outcomes,
      AuditLog auditLog) {
    super(operation, request, principal, responder);
    this.outcomes = outcomes;
    this.auditLog = auditLog;
    this.poll = operation.isPoll();
  }

  @Override
  public ClientReply.Builder run(OwnerTransaction transaction) {
    DeduplicationTable.Registration registered =
        registration != null ? registration : outcomes.register(transaction, this);
    registration = registered;
    ClientRequest request = getRequest();
    ClientReply earlier = outcomes.findOutcome(registered);
    if (earlier != null) {
      if (earlier.getFingerprint() != request.getFingerprint() && earlier.getFingerprint() != 0) {
        throw new OperationException(
            Status.INVALID_ARGUMENT, "the request id was used with other data");
      }
      return earlier.toBuilder();
    }
    // A write finds its file without its path, which the rename of an ancestor makes obsolete.
    boolean pathCurrent =
        auditLog == AuditLog.DISABLED
            || !request.hasCommitContent()
            || WriterPathTracker.isPathCurrent(transaction, request);
    ClientReply.Builder reply = runOperation(transaction).setFingerprint(request.getFingerprint());
    // A retry's error is stored too, or a delayed earlier attempt could still execute (E2).
    boolean stored =
        (reply.getStatus() == Status.OK || request.getAttempt() != 1)
            && !(poll && transaction.getWrites().isEmpty());
    transaction.runAfterCommit(
        () -> {
          if (stored) {
            outcomes.storeOutcome(registered, reply.build());
          }
          audit(transaction, pathCurrent, reply);
        });
    return reply;
  }

  private ClientReply.Builder runOperation(OwnerTransaction transaction) {
    try {
      return super.run(transaction);
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.getStatus())) {
        // A refusal is not an outcome, so it must not be stored.
        throw e;
      }
      transaction.rollBack();
      return e.toReply();
    }
  }

  private void audit(Transaction transaction, boolean pathCurrent, ClientReply.Builder reply) {
    if (auditLog != AuditLog.DISABLED
        && reply.getStatus() != Status.REDIRECT
        && reply.getContent().getResult() != ContentReply.Result.MOVED) {
      ClientRequest.Builder logged = getRequest().toBuilder();
      boolean found = !pathCurrent && reply.getContent().hasPath();
      if (found) {
        logged.setPath(
            ByteString.copyFromUtf8(EntryPaths.formatPath(reply.getContent().getPath())));
      }
      auditLog.record(
          transaction.getTimeMicros(),
          getPrincipal(),
          logged.build(),
          pathCurrent || found,
          reply.getStatus());
    }
  }

  @Override
  public RequestClass getRequestClass() {
    return RequestClass.CLIENT_MUTATION;
  }

  @Override
  public void onUnbind() {
    if (registration != null) {
      outcomes.unregister(registration);
      registration = null;
    }
  }
}
