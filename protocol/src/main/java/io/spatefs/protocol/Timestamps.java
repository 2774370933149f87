package io.spatefs.protocol;

import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.AttributesOrBuilder;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryRowOrBuilder;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;

/**
 * Reads and writes the times of an entry, which are microseconds and 0 to 999 extra nanoseconds.
 */
public final class Timestamps {
  public static final int NANOS_PER_MICRO = 1_000;

  private static final long MICROS_PER_SECOND = 1_000_000;

  /** About 290,000 years. Times further from the epoch are clamped, as Linux does. */
  private static final long MAX_SECONDS = Long.MAX_VALUE / MICROS_PER_SECOND - 1;

  private Timestamps() {}

  public static Instant getMtime(AttributesOrBuilder attributes) {
    return toInstant(attributes.getMtimeMicros(), attributes.getMtimeExtraNanos());
  }

  public static Instant getAtime(AttributesOrBuilder attributes) {
    return attributes.hasAtimeMicros()
        ? toInstant(attributes.getAtimeMicros(), attributes.getAtimeExtraNanos())
        : getMtime(attributes);
  }

  public static Instant getCtime(AttributesOrBuilder attributes) {
    return toInstant(attributes.getCtimeMicros(), 0);
  }

  /** Changes the mtime, and keeps the atime. */
  public static Attributes.Builder setMtime(Attributes.Builder attributes, Instant mtime) {
    if (!attributes.hasAtimeMicros()) {
      attributes
          .setAtimeMicros(attributes.getMtimeMicros())
          .setAtimeExtraNanos(attributes.getMtimeExtraNanos());
    }
    attributes.setMtimeMicros(toMicros(mtime)).setMtimeExtraNanos(getExtraNanos(mtime));
    return getAtime(attributes).equals(mtime)
        ? attributes.clearAtimeMicros().clearAtimeExtraNanos()
        : attributes;
  }

  public static EntryRow.Builder setMtime(EntryRow.Builder row, Instant mtime) {
    return setTimes(
        row,
        row.hasAtimeMicros()
            ? toInstant(row.getAtimeMicros(), row.getAtimeExtraNanos())
            : getMtime(row),
        mtime);
  }

  public static EntryRow.Builder setAtime(EntryRow.Builder row, Instant atime) {
    return setTimes(row, atime, getMtime(row));
  }

  public static Instant getMtime(EntryRowOrBuilder row) {
    return toInstant(row.getMtimeMicros(), row.getMtimeExtraNanos());
  }

  /** Stores the atime only if it differs from the mtime. */
  public static EntryRow.Builder setTimes(EntryRow.Builder row, Instant atime, Instant mtime) {
    row.setMtimeMicros(toMicros(mtime)).setMtimeExtraNanos(getExtraNanos(mtime));
    return atime.equals(mtime)
        ? row.clearAtimeMicros().clearAtimeExtraNanos()
        : row.setAtimeMicros(toMicros(atime)).setAtimeExtraNanos(getExtraNanos(atime));
  }

  public static Instant toInstant(long micros, int extraNanos) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).plusNanos(extraNanos);
  }

  /** Rounds down. */
  public static long toMicros(Instant time) {
    long seconds = time.getEpochSecond();
    return Math.max(-MAX_SECONDS, Math.min(MAX_SECONDS, seconds)) * MICROS_PER_SECOND
        + time.getNano() / NANOS_PER_MICRO;
  }

  public static int getExtraNanos(Instant time) {
    return time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO;
  }
}
