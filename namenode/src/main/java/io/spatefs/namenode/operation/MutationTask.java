package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.StoredAttributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** A client's operation that changes the namespace, exactly once. */
abstract class MutationTask extends ClientTask {
  /** This task's progress through {@link Outcomes#find}; null until it is registered there. */
  Outcomes.@Nullable Lookup outcomeLookup;

  /** Set by {@link #apply} if the caller is a writer of the file's contents. */
  @Nullable ContentReply contentReply;

  /** Set by {@link #apply} if an {@code ALREADY_EXISTS} reply describes the entry. */
  ByteString existingAttributes = ByteString.EMPTY;

  final SubtreeGuard guard = new SubtreeGuard(this);

  MutationTask(ClientCall call) {
    super(call);
    requireArgument(
        (!request.hasOwner() || isValidIdentity(request.getOwnerBytes()))
            && (!request.hasGroup() || isValidIdentity(request.getGroupBytes())),
        "owner and group must have 1 to " + SpatePath.MAX_NAME_BYTES + " bytes");
  }

  private static boolean isValidIdentity(ByteString name) {
    return !name.isEmpty() && name.size() <= SpatePath.MAX_NAME_BYTES;
  }

  /** Validates the operation and, if it is valid and nothing has to be awaited, writes it. */
  abstract ByteString apply();

  @Override
  final ClientReply.Builder execute() {
    if (suspensionCount == 0
        && driver.getPendingCount() >= instance.options.maxPendingOperations()) {
      return createError(Status.OVERLOADED, "too many operations are pending");
    }
    ClientReply.Builder earlier = driver.outcomes.find(this);
    if (earlier != null) {
      return earlier.getFingerprint() == request.getFingerprint() || earlier.getFingerprint() == 0
          ? earlier
          : createError(Status.INVALID_ARGUMENT, "the request id was used with other data");
    }
    ClientReply.Builder reply;
    try {
      reply = ClientReply.newBuilder().setAttributes(StoredAttributes.removeContent(apply()));
      if (contentReply != null) {
        reply.setContent(contentReply);
      }
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.status)) {
        // A refusal is not an outcome, so it must not be stored.
        throw e;
      }
      reply = createError(e.status, e.detail);
      if (e.status == Status.ALREADY_EXISTS) {
        reply.setAttributes(StoredAttributes.removeContent(existingAttributes));
      }
    }
    reply.setFingerprint(request.getFingerprint());
    // A retry's error is stored too, or a delayed earlier attempt could still execute (E2).
    if (reply.getStatus() == Status.OK || request.getAttempt() != 1) {
      driver.outcomes.store(this, reply.build());
    }
    if (driver.auditLog != AuditLog.DISABLED
        && reply.getStatus() != Status.REDIRECT
        && reply.getContent().getResult() != ContentReply.Result.MOVED) {
      driver.auditLog.record(instance.clock.readMicros(), principal, request, reply.getStatus());
    }
    return reply;
  }

  @Override
  final void onUnbind() {
    driver.outcomes.unregister(this);
  }
}
