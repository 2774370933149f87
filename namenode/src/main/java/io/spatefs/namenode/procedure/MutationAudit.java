package io.spatefs.namenode.procedure;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.HybridClock;
import io.spatefs.namenode.ops.file.WriterPathTracker;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.EntryPaths;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** The audit lines of one attempt of a mutation: one at its decision, and one before its reply. */
final class MutationAudit {
  private final AuditLog log;
  private final HybridClock clock;
  private final Principal principal;
  private ClientRequest request;
  private boolean pathCurrent;
  private AuditLog.@Nullable Event outcome;
  private AuditLog.Stage stage = AuditLog.Stage.COMPLETED;

  MutationAudit(AuditLog log, HybridClock clock, Principal principal, ClientRequest request) {
    this.log = log;
    this.clock = clock;
    this.principal = principal;
    this.request = request;
    pathCurrent = !needsPathCheck();
  }

  /** A locator or the handle of an inode finds the file without its path, which may be obsolete. */
  private boolean needsPathCheck() {
    return log != AuditLog.DISABLED
        && (request.hasCommitContent()
            || request.hasLocator()
            || request.getHandlesList().stream().anyMatch(EntryHandle::hasInodePartition));
  }

  /**
   * Must precede the operation's reads and writes. The result from before the operation's first
   * step stays, because that step may lock a name of the path until the decision.
   */
  void checkPath(OwnerTransaction transaction) {
    if (needsPathCheck() && !transaction.hasSteps()) {
      pathCurrent = WriterPathTracker.isPathCurrent(transaction, request);
      // A step's error counts only if the next run, which skips this check, has the same reads.
      transaction.getReadSet().getEntries().clear();
    }
  }

  void recordDecision(ClientReply.Builder reply, boolean committed) {
    recordOutcome(reply, AuditLog.Stage.COMPLETED);
    if (outcome != null && committed && reply.getStatus() == Status.OK) {
      log.record(outcome, AuditLog.Stage.PENDING);
    }
  }

  /** Keeps {@code reply} for {@link #logOutcome}, unless the request will be sent again. */
  void recordOutcome(ClientReply.Builder reply, AuditLog.Stage outcomeStage) {
    if (log == AuditLog.DISABLED) {
      return;
    }
    if (!pathCurrent && reply.getContent().hasPath()) {
      String path = EntryPaths.formatPath(reply.getContent().getPath());
      request = request.toBuilder().setPath(ByteString.copyFromUtf8(path)).build();
      pathCurrent = true;
    }
    boolean resent =
        Statuses.isRetryable(reply.getStatus())
            || reply.getStatus() == Status.REDIRECT
            || reply.getContent().getResult() == ContentReply.Result.MOVED;
    stage = outcomeStage;
    outcome =
        resent
            ? null
            : new AuditLog.Event(clock.readMicros(), principal, request, pathCurrent, reply);
  }

  /** Must be called when the reply is released, and so all that it depends on is durable. */
  void logOutcome() {
    if (outcome != null) {
      log.record(outcome, stage);
    }
  }
}
