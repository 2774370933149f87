package io.spatefs.namenode.lease;

/** The number of a renewal, counted from 1, and the clocks at the time it was sent. */
record SentRenewal(long sequence, long monotonicNanos, long wallClockMicros) {}
