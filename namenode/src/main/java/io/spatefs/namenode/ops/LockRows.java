package io.spatefs.namenode.ops;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockList;
import io.spatefs.protocol.wire.SessionRow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The stored locks of one file. Each owner has a row with all its locks, and each lock has a row in
 * an index by range, so a request reads and writes no row of a lock that it does not touch.
 */
record LockRows(Transaction transaction, long fileId) {
  private static final int PAGE_SIZE = 64;
  private static final int MAX_REMOVAL_COUNT = 1000;

  /**
   * The index is sorted by class and then by range. A class has one kind of lock, and lengths of
   * one bit count, which bounds how far before a range an overlapping lock can start.
   */
  private static final int CLASSES_PER_KIND = Long.SIZE;

  /** A shared lock conflicts with no other shared lock, so its search ends before those. */
  private enum Kind {
    SINGLE_HOST(0),
    EXCLUSIVE(1),
    SHARED(2),
    END(3);

    private final int index;

    Kind(int index) {
      this.index = index;
    }

    long getFirstClass(FileLock lock) {
      return (long) (index + (lock.getFlock() ? END.index : 0)) * CLASSES_PER_KIND;
    }
  }

  /** Returns the locks of the owner of {@code lock}. */
  List<FileLock> readOwnerLocks(FileLock lock) {
    return SessionRows.readRow(transaction, encodeOwnerName(lock)).getLocks().getLocksList();
  }

  boolean hasLockOfSession(long sessionId) {
    return !SessionRows.readRange(
            transaction,
            SessionRows.encodeName(SessionKeys.LOCK_OWNER_TAG, fileId, sessionId),
            SessionRows.encodeName(SessionKeys.LOCK_OWNER_TAG, fileId, sessionId + 1),
            1)
        .entries()
        .isEmpty();
  }

  /** Replaces the locks {@code previous} of the owner of {@code lock} by {@code next}. */
  void replaceOwnerLocks(FileLock lock, List<FileLock> previous, List<FileLock> next) {
    Set<FileLock> previousSet = new LinkedHashSet<>(previous);
    Set<FileLock> nextSet = new LinkedHashSet<>(next);
    if (previousSet.equals(nextSet)) {
      return;
    }
    for (FileLock removed : Sets.difference(previousSet, nextSet)) {
      SessionRows.removeRow(transaction, encodeRangeName(removed));
    }
    for (FileLock added : Sets.difference(nextSet, previousSet)) {
      putLocks(encodeRangeName(added), List.of(added));
    }
    if (next.isEmpty()) {
      SessionRows.removeRow(transaction, encodeOwnerName(lock));
    } else {
      putLocks(encodeOwnerName(lock), next);
    }
  }

  /**
   * Returns some valid locks that conflict with {@code requested}, if there are any. If {@code
   * removeVoid}, removes void ones from the index on the way.
   */
  List<FileLock> findConflicts(FileLock requested, boolean removeVoid) {
    boolean shared = getKind(requested) == Kind.SHARED;
    Name end = encodeBound((shared ? Kind.SHARED : Kind.END).getFirstClass(requested), 0, 0);
    List<FileLock> validLocks = new ArrayList<>();
    List<FileLock> voidLocks = new ArrayList<>();
    Name cursor = encodeBound(Kind.SINGLE_HOST.getFirstClass(requested), 0, 0);
    while (validLocks.isEmpty() && cursor.isBefore(end)) {
      Page page = SessionRows.readRange(transaction, cursor, end, PAGE_SIZE);
      List<FileLock> locks =
          page.entries().stream()
              .map(entry -> entry.getAttributes().getSessionRow().getLocks().getLocks(0))
              .toList();
      transaction.forEachInParallel(
          locks.stream().filter(held -> FileLocks.isConflict(held, requested)).toList(),
          held ->
              (ChangeLockSession.isOpen(transaction, held.getSessionId()) ? validLocks : voidLocks)
                  .add(held));
      cursor =
          locks.isEmpty()
              ? page.end()
              : Comparators.max(page.end(), findNextCandidate(locks.getLast(), requested));
    }
    if (removeVoid) {
      voidLocks.stream()
          .limit(MAX_REMOVAL_COUNT)
          .forEach(lock -> SessionRows.removeRow(transaction, encodeRangeName(lock)));
    }
    return validLocks;
  }

  /** Returns a name up to which no lock after {@code held} conflicts with {@code requested}. */
  private Name findNextCandidate(FileLock held, FileLock requested) {
    if (held.getSingleHost() || requested.getSingleHost()) {
      return Name.MIN;
    }
    long lockClass = getLockClass(held);
    if (held.getStart() > requested.getEnd()) {
      return encodeBound(lockClass + 1, 0, 0);
    }
    long minStart = requested.getStart() - ((1L << countLengthBits(held)) - 1);
    return encodeBound(lockClass, Math.max(held.getStart(), minStart), requested.getStart());
  }

  private void putLocks(Name name, List<FileLock> locks) {
    SessionRows.putRow(
        transaction,
        name,
        SessionRow.newBuilder().setLocks(LockList.newBuilder().addAllLocks(locks)));
  }

  private Name encodeOwnerName(FileLock lock) {
    return SessionRows.encodeName(
        SessionKeys.LOCK_OWNER_TAG,
        fileId,
        lock.getSessionId(),
        lock.getOwnerId(),
        lock.getFlock() ? 1 : 0);
  }

  private Name encodeRangeName(FileLock lock) {
    return SessionRows.encodeName(
        SessionKeys.LOCK_RANGE_TAG,
        fileId,
        getLockClass(lock),
        lock.getStart(),
        lock.getEnd(),
        lock.getSessionId(),
        lock.getOwnerId());
  }

  private Name encodeBound(long lockClass, long start, long end) {
    return SessionRows.encodeName(SessionKeys.LOCK_RANGE_TAG, fileId, lockClass, start, end);
  }

  private static long getLockClass(FileLock lock) {
    return getKind(lock).getFirstClass(lock) + countLengthBits(lock);
  }

  private static Kind getKind(FileLock lock) {
    if (lock.getSingleHost()) {
      return Kind.SINGLE_HOST;
    }
    return lock.getMode() == FileLock.Mode.SHARED ? Kind.SHARED : Kind.EXCLUSIVE;
  }

  private static int countLengthBits(FileLock lock) {
    return Long.SIZE - Long.numberOfLeadingZeros(lock.getEnd() - lock.getStart());
  }
}
