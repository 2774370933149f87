package io.spatefs.namenode.lease;

import com.google.common.primitives.ImmutableLongArray;

/**
 * The number of a renewal, counted from 1, and the clocks at the time it was sent.
 *
 * @param coordinatorMicros per coordinator, a lower bound of its clock, or 0 if there is none
 */
record SentRenewal(
    long sequence,
    long monotonicNanos,
    long wallClockMicros,
    ImmutableLongArray coordinatorMicros) {}
