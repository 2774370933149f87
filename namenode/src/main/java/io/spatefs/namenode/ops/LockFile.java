package io.spatefs.namenode.ops;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle.Rights;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Tests, takes or releases a lock of a file, which may have been renamed or deleted. */
final class LockFile extends ClientOperation {
  private final LockRequest arguments;
  private final FileLock requested;

  LockFile(ClientRequest request, Principal principal) {
    super(request, principal);
    arguments = request.hasSetLock() ? request.getSetLock() : request.getTestLock();
    requested = arguments.getLock().toBuilder().clearClosingMicros().build();
    Arguments.require(
        requested.getModeValue() >= 1 && requested.getModeValue() <= 3,
        "lock.mode is unset or unknown");
    Arguments.require(
        requested.getStart() >= 0 && requested.getStart() <= requested.getEnd(),
        "lock.start is negative or greater than lock.end");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    SessionRows.requirePartition(transaction, request);
    LockRows rows = new LockRows(transaction, request.getExpectedId());
    authorize(transaction, rows);
    List<FileLock> conflicts =
        requested.getMode() == FileLock.Mode.UNLOCKED
            ? List.of()
            : rows.findConflicts(requested, /* removeVoid= */ request.hasSetLock());
    if (request.hasSetLock()) {
      List<FileLock> ownLocks = rows.readOwnerLocks(requested);
      rows.replaceOwnerLocks(
          requested, ownLocks, changeLocks(transaction, ownLocks, conflicts.isEmpty()));
    }
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    return conflicts.isEmpty() ? reply : reply.setLock(describeConflicts(transaction, conflicts));
  }

  private void authorize(Transaction transaction, LockRows rows) {
    if (request.hasSetLock()) {
      ChangeLockSession.requireOwnSession(transaction, requested.getSessionId(), principal);
    }
    if (getHeldRights() == Rights.NONE
        && !(request.hasSetLock()
            && (requested.getMode() == FileLock.Mode.UNLOCKED
                || rows.hasLockOfSession(requested.getSessionId())))) {
      throw new OperationException(
          Status.PERMISSION_DENIED, "handles has no handle from an open of the file expected_id");
    }
  }

  private List<FileLock> changeLocks(
      Transaction transaction, List<FileLock> ownLocks, boolean granted) {
    if (requested.getMode() == FileLock.Mode.UNLOCKED && arguments.getAnnounceRelease()) {
      return ownLocks.stream()
          .map(held -> held.toBuilder().setClosingMicros(transaction.getTimeMicros()).build())
          .toList();
    }
    if (!granted) {
      // As in Linux, a failed conversion of flock(2) drops the lock, so two upgrades cannot
      // deadlock.
      return requested.getFlock() ? List.of() : ownLocks;
    }
    List<FileLock> changed = FileLocks.applyChange(ownLocks, requested);
    if (changed.size() > FileLocks.MAX_LOCKS_PER_OWNER) {
      throw new OperationException(
          Status.LOCK_LIMIT_EXCEEDED,
          "the owner has "
              + FileLocks.MAX_LOCKS_PER_OWNER
              + " locks of the file, which is the limit");
    }
    return changed;
  }

  private static LockReply.Builder describeConflicts(
      Transaction transaction, List<FileLock> conflicts) {
    long minClosingMicros =
        transaction.getTimeMicros() - TimeUnit.MICROSECONDS.convert(FileLocks.RELEASE_TIMEOUT);
    Optional<FileLock> retained =
        conflicts.stream().filter(held -> held.getClosingMicros() < minClosingMicros).findFirst();
    return LockReply.newBuilder()
        .setConflict(retained.orElse(conflicts.getFirst()))
        .setReleasing(retained.isEmpty())
        .addAllHolderSessionIds(conflicts.stream().map(FileLock::getSessionId).distinct().toList());
  }
}
