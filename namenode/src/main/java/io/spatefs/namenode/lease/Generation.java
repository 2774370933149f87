package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.Drift;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.DropPosition;
import io.spatefs.protocol.wire.Grant;
import io.spatefs.protocol.wire.LeaseId;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The grants of one generation.
 *
 * <p>A coordinator that has forgotten a generation has also forgotten the drops that it promised to
 * relay, and may have reported the generation as gone. So a grant counts only if its registration
 * is <i>enrolled</i>: it existed before the generation started, or a majority of enrolled
 * registrations granted a renewal that was sent after it became known. Those grants carry every
 * drop that another instance relies on.
 */
final class Generation {
  /** One coordinator's record of this generation. */
  private static final class Registration {
    DropPosition position = DropPosition.getDefaultInstance();
    boolean enrolled;

    /** The last renewal that had been sent when this registration became known. */
    long discoverySequence;

    long grantedSequence;
    long expiryNanos;
    long expiryMicros;
  }

  private final EventLoop loop;
  private final LeaseId leaseId;
  private final Registration[] registrations;
  private final int majority;
  private boolean started;
  private long confirmedSequence;
  private long expiryNanos;
  private long expiryMicros;

  /** The first of consecutive renewals that a majority granted without making this valid. */
  private @Nullable SentRenewal unconfirmedSince;

  Generation(EventLoop loop, LeaseId leaseId, int coordinatorCount) {
    this.loop = loop;
    this.leaseId = leaseId;
    registrations = new Registration[coordinatorCount];
    Arrays.setAll(registrations, _ -> new Registration());
    majority = coordinatorCount / 2 + 1;
  }

  LeaseId getLeaseId() {
    return leaseId;
  }

  boolean isStarted() {
    return started;
  }

  boolean isValid() {
    return started && isUnexpired(expiryNanos, expiryMicros);
  }

  private boolean isUnexpired(long deadlineNanos, long deadlineMicros) {
    return loop.getMonotonicNanos() - deadlineNanos < 0
        && loop.getWallClockMicros() < deadlineMicros;
  }

  /** Returns the last renewal that a majority of enrolled registrations have granted. */
  long getConfirmedSequence() {
    return confirmedSequence;
  }

  DropPosition getPosition(int coordinatorIndex) {
    return registrations[coordinatorIndex].position;
  }

  /** The caller must have carried out the drops of {@code grant}. */
  void addGrant(int coordinatorIndex, SentRenewal renewal, Grant grant, long lastSentSequence) {
    Registration registration = registrations[coordinatorIndex];
    if (renewal.sequence() <= registration.grantedSequence) {
      return;
    }
    if (grant.getPosition().getRegistrationId() != registration.position.getRegistrationId()) {
      registration.enrolled = !started;
      registration.discoverySequence = lastSentSequence;
    }
    long durationMicros = Drift.getLowerBound(grant.getDurationMicros());
    registration.position = grant.getPosition();
    registration.grantedSequence = renewal.sequence();
    registration.expiryNanos = renewal.monotonicNanos() + durationMicros * 1_000;
    registration.expiryMicros = renewal.wallClockMicros() + durationMicros;
    for (Registration candidate : registrations) {
      if (candidate.enrolled
          && candidate.grantedSequence > confirmedSequence
          && countRegistrations(
                  other -> other.enrolled && other.grantedSequence >= candidate.grantedSequence)
              >= majority) {
        confirmRenewal(candidate);
      }
    }
    if (unconfirmedSince == null
        && renewal.sequence() > confirmedSequence
        && started
        && countRegistrations(other -> other.grantedSequence >= renewal.sequence()) >= majority) {
      unconfirmedSince = renewal;
    }
  }

  /**
   * Extends the validity to the earliest expiry in the majority whose oldest grant is {@code
   * oldest}.
   */
  private void confirmRenewal(Registration oldest) {
    if (!started && !isUnexpired(oldest.expiryNanos, oldest.expiryMicros)) {
      return;
    }
    started = true;
    unconfirmedSince = null;
    confirmedSequence = oldest.grantedSequence;
    expiryNanos = oldest.expiryNanos;
    expiryMicros = oldest.expiryMicros;
    for (Registration registration : registrations) {
      if (registration.grantedSequence >= confirmedSequence
          && registration.expiryNanos - expiryNanos < 0) {
        expiryNanos = registration.expiryNanos;
        expiryMicros = registration.expiryMicros;
      }
      registration.enrolled |=
          registration.grantedSequence > 0 && registration.discoverySequence < confirmedSequence;
    }
  }

  /**
   * Returns whether only a new generation can become valid: too few enrolled registrations remain,
   * or for a whole lease duration a majority was reached only with registrations that do not count.
   */
  boolean mustEnd(SentRenewal renewal, Grant grant) {
    return started
        && !isValid()
        && (countRegistrations(registration -> registration.enrolled) < majority
            || (unconfirmedSince != null
                && renewal.monotonicNanos() - unconfirmedSince.monotonicNanos()
                    > grant.getDurationMicros() * 1_000L));
  }

  private int countRegistrations(Predicate<Registration> condition) {
    int count = 0;
    for (Registration registration : registrations) {
      count += condition.test(registration) ? 1 : 0;
    }
    return count;
  }
}
