package io.spatefs.namenode.ops.lock;

import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle.Rights;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockRow;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tests, takes or releases a lock of a file, which may have been renamed or deleted. */
public final class LockFile extends ClientOperation {
  private final LockRequest arguments;
  private final FileLock requested;

  public LockFile(ClientRequest request, Principal principal) {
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
    EntryLocation location = LockRows.locateOwnedRow(transaction, request.getExpectedId());
    EntryRow stored = location.findEntry(transaction);
    LockRow row = stored == null ? LockRow.getDefaultInstance() : stored.getLockRow();
    Arguments.require(!row.hasRenewalMicros(), "expected_id is not the id of a file");
    List<FileLock> locks = row.getLocksList();
    authorize(transaction, locks);

    List<FileLock> conflicts =
        locks.stream().filter(held -> FileLocks.isConflict(held, requested)).toList();
    List<FileLock> validConflicts = LockRows.retainValidLocks(transaction, conflicts);
    LockReservations reservations = new LockReservations(transaction, row, arguments);
    if (validConflicts.isEmpty() && locks.stream().noneMatch(this::isSharedBySession)) {
      validConflicts = reservations.listConflicts();
    }
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    if (!validConflicts.isEmpty()) {
      reply.setLock(
          describeConflicts(transaction, validConflicts).toBuilder()
              .setReservationDue(reservations.isDue()));
    }
    if (request.hasSetLock()) {
      boolean granted = validConflicts.isEmpty();
      LockRow.Builder changed =
          LockRow.newBuilder().addAllLocks(changeLocks(transaction, locks, granted));
      changed.addAllReservations(reservations.computeReservations(granted));
      if (!changed.build().equals(row)) {
        LockRows.putLocks(transaction, location, changed);
      }
    }
    return reply;
  }

  /** A mount passes such a lock between its owners, so no reservation may refuse it. */
  private boolean isSharedBySession(FileLock held) {
    return requested.getMode() == FileLock.Mode.SHARED
        && held.getMode() == FileLock.Mode.SHARED
        && held.getSessionId() == requested.getSessionId()
        && held.getFlock() == requested.getFlock()
        && held.getStart() <= requested.getStart()
        && requested.getEnd() <= held.getEnd();
  }

  private void authorize(Transaction transaction, List<FileLock> locks) {
    if (request.hasSetLock()) {
      ChangeLockSession.requireOwnSession(transaction, requested.getSessionId(), principal);
      if (requested.getMode() == FileLock.Mode.UNLOCKED
          || locks.stream().anyMatch(held -> held.getSessionId() == requested.getSessionId())) {
        return;
      }
    }
    if (getHeldRights() == Rights.NONE && !principal.superuser()) {
      throw new OperationException(
          Status.PERMISSION_DENIED, "handles has no handle from an open of the file expected_id");
    }
  }

  private List<FileLock> changeLocks(
      Transaction transaction, List<FileLock> locks, boolean granted) {
    if (requested.getMode() == FileLock.Mode.UNLOCKED && arguments.getAnnounceRelease()) {
      return locks.stream()
          .map(
              held ->
                  FileLocks.hasSameOwner(held, requested)
                      ? held.toBuilder().setClosingMicros(transaction.getTimeMicros()).build()
                      : held)
          .toList();
    }
    if (!granted) {
      // As in Linux, a failed conversion of flock(2) drops the lock, so two upgrades cannot
      // deadlock.
      return locks.stream()
          .filter(held -> !(requested.getFlock() && FileLocks.hasSameOwner(held, requested)))
          .toList();
    }
    // All conflicts that remain are void.
    List<FileLock> changed =
        locks.stream().filter(held -> !FileLocks.isConflict(held, requested)).toList();
    if (arguments.hasReplacedOwnerId()) {
      FileLock.Builder unlock = requested.toBuilder().setMode(FileLock.Mode.UNLOCKED);
      changed =
          FileLocks.applyChange(changed, unlock.setOwnerId(arguments.getReplacedOwnerId()).build());
    }
    long closingMicros = arguments.getAnnounceRelease() ? transaction.getTimeMicros() : 0;
    changed =
        FileLocks.applyChange(
            changed, requested.toBuilder().setClosingMicros(closingMicros).build());
    if (changed.size() > FileLocks.MAX_LOCKS_PER_FILE) {
      changed = LockRows.retainValidLocks(transaction, changed);
    }
    if (changed.size() > FileLocks.MAX_LOCKS_PER_FILE) {
      throw new OperationException(
          Status.LOCK_LIMIT_EXCEEDED,
          "the file has " + FileLocks.MAX_LOCKS_PER_FILE + " locks, which is the limit");
    }
    return changed;
  }

  private static LockReply describeConflicts(Transaction transaction, List<FileLock> conflicts) {
    Map<Long, EntryRow> overdue = LockRows.findSessions(transaction, conflicts);
    overdue.values().removeIf(session -> !LockRows.isOverdue(transaction, session));
    long minClosingMicros =
        transaction.getTimeMicros() - TimeUnit.MICROSECONDS.convert(FileLocks.SESSION_TIMEOUT);
    for (FileLock held : conflicts) {
      if (!overdue.containsKey(held.getSessionId()) && held.getClosingMicros() < minClosingMicros) {
        return LockReply.newBuilder().setConflict(held).build();
      }
    }
    return LockReply.newBuilder()
        .setConflict(conflicts.getFirst())
        .setReleasing(true)
        .addAllOverdueSessionIds(overdue.keySet().stream().sorted().toList())
        .build();
  }
}
