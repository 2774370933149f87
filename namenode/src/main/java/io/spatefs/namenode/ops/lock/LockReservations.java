package io.spatefs.namenode.ops.lock;

import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockReservation;
import io.spatefs.protocol.wire.LockRow;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps a freed range for its longest waiter, who polls and so would lose it to every holder that
 * locks again at once. It has no effect while the waiter could not get the lock: refusing further
 * readers then would deadlock a reader that waits for another.
 */
record LockReservations(Transaction transaction, LockRow row, LockRequest request) {
  private static final long LIFETIME_MICROS =
      TimeUnit.MICROSECONDS.convert(FileLocks.RELEASE_TIMEOUT);

  /** Each costs three commits a second. */
  private static final int MAX_RESERVATION_COUNT = 64;

  /** Returns the reserved locks that exclude the request, as ones that are about to be released. */
  List<FileLock> listConflicts() {
    return listEarlierLocks().stream()
        .filter(reserved -> FileLocks.isConflict(reserved, request.getLock()))
        .filter(
            reserved ->
                row.getLocksList().stream().noneMatch(held -> FileLocks.isConflict(held, reserved)))
        .map(reserved -> reserved.toBuilder().setClosingMicros(transaction.getTimeMicros()).build())
        .toList();
  }

  /** Returns whether the request, if it is refused, makes or renews a reservation. */
  boolean isDue() {
    List<FileLock> earlier = listEarlierLocks();
    return request.getWaitMicros() > 0
        && earlier.size() < MAX_RESERVATION_COUNT
        && earlier.stream().noneMatch(this::isSameLock)
        && streamValid()
            .noneMatch(stored -> isOwn(stored) && getAgeMicros(stored) <= LIFETIME_MICROS / 3);
  }

  /** Returns the reservations after the request. */
  List<LockReservation> computeReservations(boolean granted) {
    if (granted || !isDue()) {
      return streamValid().filter(stored -> !(granted && isOwn(stored))).toList();
    }
    LockReservation own =
        LockReservation.newBuilder()
            .setLock(request.getLock())
            .setWaitStartMicros(getWaitStartMicros())
            .setRenewalMicros(transaction.getTimeMicros())
            .build();
    return Stream.concat(
            streamValid().filter(stored -> !isSameLock(stored.getLock())), Stream.of(own))
        .sorted(Comparator.comparingLong(LockReservation::getWaitStartMicros))
        .limit(MAX_RESERVATION_COUNT)
        .toList();
  }

  /** Returns the locks of the other waiters that have waited longer. */
  private List<FileLock> listEarlierLocks() {
    return streamValid()
        .takeWhile(stored -> !isOwn(stored) && stored.getWaitStartMicros() <= getWaitStartMicros())
        .map(LockReservation::getLock)
        .toList();
  }

  private Stream<LockReservation> streamValid() {
    return row.getReservationsList().stream()
        .filter(stored -> Math.abs(getAgeMicros(stored)) < LIFETIME_MICROS);
  }

  /** A waiter's test names no session. */
  private boolean isOwn(LockReservation stored) {
    return isSameLock(stored.getLock())
        && stored.getLock().getHostId() == request.getLock().getHostId()
        && stored.getLock().getOwnerId() == request.getLock().getOwnerId();
  }

  /** The waiters for one lock share a reservation, which the longest waiter has. */
  private boolean isSameLock(FileLock reserved) {
    FileLock requested = request.getLock();
    return reserved.getFlock() == requested.getFlock()
        && reserved.getMode() == requested.getMode()
        && reserved.getStart() == requested.getStart()
        && reserved.getEnd() == requested.getEnd();
  }

  private long getAgeMicros(LockReservation stored) {
    return transaction.getTimeMicros() - stored.getRenewalMicros();
  }

  private long getWaitStartMicros() {
    return transaction.getTimeMicros() - request.getWaitMicros();
  }
}
