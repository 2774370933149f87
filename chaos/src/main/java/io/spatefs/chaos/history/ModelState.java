package io.spatefs.chaos.history;

import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.Status;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The namespace, the locks and the sessions. A fenced commit observes all three at once. */
record ModelState(ModelNode root, ModelLocks locks, ModelSessions sessions) {
  long computeFingerprint() {
    return root.fingerprint() + locks.getFingerprint() + sessions.computeFingerprint();
  }

  /**
   * Returns the state after {@code operation}: this object if nothing has changed, and null if this
   * state cannot yield the reply.
   */
  @Nullable ModelState applyOperation(Operation operation, Set<Long> acknowledgedIds) {
    if (ModelSessions.isSessionOperation(operation.request())) {
      ModelSessions changed = sessions.applyOperation(operation);
      return changed == null
          ? null
          : changed == sessions
              ? this
              : new ModelState(root, locks.retainSessions(changed), changed);
    }
    if (ModelLocks.isLockOperation(operation.request())) {
      ModelLocks changed = locks.applyOperation(operation, sessions);
      return changed == null
          ? null
          : changed == locks ? this : new ModelState(root, changed, sessions);
    }
    ClientReply reply = operation.reply();
    if (!locks.hasSessions(operation.request().getLockSessionIdsList())) {
      // A malformed request is refused before its sessions are read.
      if (reply == null || reply.getStatus() != Status.INVALID_ARGUMENT) {
        return reply == null || reply.getStatus() == Status.LOCK_LOST ? this : null;
      }
    }
    CommitContentRequest commit = operation.request().getCommitContent();
    if (sessions.endedWriterTokens().contains(commit.getWriter().getToken())) {
      return reply == null || reply.getStatus() == Status.ID_MISMATCH ? this : null;
    }
    ModelNode changed = ModelStep.applyOperation(root, operation, acknowledgedIds);
    if (changed != null && commit.getClose() && reply != null && reply.getStatus() == Status.OK) {
      return new ModelState(changed, locks, sessions.endWriter(operation.request()));
    }
    return changed == null
        ? null
        : changed == root ? this : new ModelState(changed, locks, sessions);
  }

  /** Returns the other state that a recursive mkdir of unknown outcome can leave. */
  ModelState applyFirstLevel(Operation operation, Set<Long> acknowledgedIds) {
    return new ModelState(
        Objects.requireNonNull(ModelStep.applyFirstLevel(root, operation, acknowledgedIds)),
        locks,
        sessions);
  }

  @Override
  public String toString() {
    return root + "\n" + locks + "\n" + sessions;
  }
}
