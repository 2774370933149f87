package io.spatefs.namenode.ops.lock;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.WriteSet;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockRow;
import io.spatefs.protocol.wire.Status;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads and writes the entries of {@link FileLocks}. Each has a marker for the collector. */
public final class LockRows {
  private LockRows() {}

  static EntryLocation locateRow(Transaction transaction, long id) {
    return new EntryLocation(
        EntryRow.newBuilder()
            .setId(FileLocks.LOCK_DIRECTORY_ID)
            .setChildPartition(FileLocks.getPartition(id, transaction.getPartitionCount()))
            .build(),
        new Name(Long.toUnsignedString(id).getBytes(StandardCharsets.US_ASCII)));
  }

  static EntryLocation locateOwnedRow(Transaction transaction, long id) {
    EntryLocation location = locateRow(transaction, id);
    Arguments.require(
        location.directory().getChildPartition() == transaction.getPartitionIndex(),
        "partition is not that of the file or the lock session");
    return location;
  }

  static @Nullable EntryRow findSession(Transaction transaction, long sessionId) {
    EntryRow row = locateRow(transaction, sessionId).findEntry(transaction);
    return row != null && row.getLockRow().hasRenewalMicros() ? row : null;
  }

  static EntryRow getSession(Transaction transaction, long sessionId) {
    EntryRow session = findSession(transaction, sessionId);
    if (session == null) {
      throw new OperationException(
          Status.LOCK_LOST, "lock session " + sessionId + " has ended, and its locks with it");
    }
    return session;
  }

  /** Returns the sessions of {@code locks} that have not ended, by id. */
  static Map<Long, EntryRow> findSessions(Transaction transaction, List<FileLock> locks) {
    Map<Long, EntryRow> sessions = new HashMap<>();
    transaction.forEachInParallel(
        locks.stream().map(FileLock::getSessionId).distinct().toList(),
        id -> sessions.compute(id, (_, _) -> findSession(transaction, id)));
    return sessions;
  }

  /** Returns {@code locks} without the void ones. */
  static List<FileLock> retainValidLocks(Transaction transaction, List<FileLock> locks) {
    Map<Long, EntryRow> sessions = findSessions(transaction, locks);
    return locks.stream().filter(lock -> sessions.containsKey(lock.getSessionId())).toList();
  }

  static boolean isOverdue(Transaction transaction, EntryRow session) {
    return transaction.getTimeMicros() - session.getLockRow().getRenewalMicros()
        >= TimeUnit.MICROSECONDS.convert(FileLocks.SESSION_TIMEOUT);
  }

  static void putLocks(Transaction transaction, EntryLocation location, LockRow.Builder row) {
    if (row.getLocksCount() == 0 && row.getReservationsCount() == 0) {
      removeRow(transaction, location);
    } else {
      putRow(transaction, location, EntryRow.newBuilder().setLockRow(row));
    }
  }

  static void putSession(Transaction transaction, EntryLocation location, String user) {
    putRow(
        transaction,
        location,
        EntryRow.newBuilder()
            .setOwner(user)
            .setLockRow(LockRow.newBuilder().setRenewalMicros(transaction.getTimeMicros())));
  }

  static void removeRow(Transaction transaction, EntryLocation location) {
    transaction.getWrites().removeEntry(location.directory(), location.name());
    Contents.removeMarker(transaction.getWrites(), location);
  }

  /** The collector's step: removes a session that is {@code minAgeMicros} idle, or void locks. */
  public static void maintainRow(
      Transaction transaction, EntryLocation location, long minAgeMicros) {
    EntryRow row = location.findEntry(transaction);
    if (row == null) {
      Contents.removeMarker(transaction.getWrites(), location);
    } else if (!row.getLockRow().hasRenewalMicros()) {
      putLocks(
          transaction,
          location,
          LockRow.newBuilder()
              .addAllLocks(retainValidLocks(transaction, row.getLockRow().getLocksList())));
    } else if (isOverdue(transaction, row)
        && transaction.getTimeMicros() - row.getLockRow().getRenewalMicros() >= minAgeMicros) {
      removeRow(transaction, location);
    }
  }

  private static void putRow(
      Transaction transaction, EntryLocation location, EntryRow.Builder row) {
    WriteSet writes = transaction.getWrites();
    writes.putEntry(location.directory(), location.name(), row.build());
    Contents.putMarker(writes, location, transaction.getTimeMicros());
  }
}
