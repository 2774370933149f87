package io.spatefs.namenode.ops;

import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockReservation;
import io.spatefs.protocol.wire.LockRow;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a freed lock for its longest waiter, who polls and so would lose it to every holder that
 * locks again at once. It has no effect while the waiter could not get the lock: refusing further
 * readers then would deadlock a reader that waits for another.
 */
record LockReservations(Transaction transaction, LockRow row, LockRequest request) {
  private static final long LIFETIME_MICROS =
      TimeUnit.MICROSECONDS.convert(FileLocks.RELEASE_TIMEOUT);

  /** Returns the reserved lock if it excludes the request, as one that is about to be released. */
  List<FileLock> listConflicts() {
    FileLock reserved = row.getReservation().getLock();
    boolean excluded =
        isValid()
            && !isOwn()
            && FileLocks.isConflict(reserved, request.getLock())
            && row.getLocksList().stream()
                .noneMatch(
                    held ->
                        FileLocks.isConflict(held, reserved)
                            || FileLocks.hasSameOwner(held, request.getLock()));
    return excluded
        ? List.of(reserved.toBuilder().setClosingMicros(transaction.getTimeMicros()).build())
        : List.of();
  }

  /** Returns whether the request, if it is refused, makes or renews the reservation. */
  boolean isDue() {
    return request.getWaitMicros() > 0
        && (!isValid()
            || (isOwn()
                ? getAgeMicros() > LIFETIME_MICROS / 3
                : getWaitStartMicros() < row.getReservation().getWaitStartMicros()));
  }

  /** Returns the reservation after the request. */
  Optional<LockReservation> computeReservation(boolean granted) {
    if (granted || !isDue()) {
      return Optional.of(row.getReservation()).filter(_ -> isValid() && !(granted && isOwn()));
    }
    return Optional.of(
        LockReservation.newBuilder()
            .setLock(request.getLock())
            .setWaitStartMicros(getWaitStartMicros())
            .setRenewalMicros(transaction.getTimeMicros())
            .build());
  }

  private boolean isValid() {
    return row.hasReservation() && Math.abs(getAgeMicros()) < LIFETIME_MICROS;
  }

  /** A waiter's test names no session. */
  private boolean isOwn() {
    FileLock reserved = row.getReservation().getLock();
    return reserved.getHostId() == request.getLock().getHostId()
        && reserved.getOwnerId() == request.getLock().getOwnerId();
  }

  private long getAgeMicros() {
    return transaction.getTimeMicros() - row.getReservation().getRenewalMicros();
  }

  private long getWaitStartMicros() {
    return transaction.getTimeMicros() - request.getWaitMicros();
  }
}
