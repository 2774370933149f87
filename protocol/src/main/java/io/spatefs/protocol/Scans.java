package io.spatefs.protocol;

import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryFilter;

/** What the clients and the servers of a subtree scan have in common. See scan.proto. */
public final class Scans {
  /** Bounds the time for which one request occupies a namenode's event loop. */
  public static final int MAX_ROW_COUNT = 4096;

  /** A cursor costs a store read, however few rows it has. */
  public static final int MIN_ROW_LIMIT = 32;

  private Scans() {}

  /** A directory's {@code entry} must have its final times, if {@code filter} tests them. */
  public static boolean matches(EntryFilter filter, Attributes entry) {
    return (!filter.hasTypeMask() || (filter.getTypeMask() >> entry.getTypeValue() & 1) != 0)
        && entry.getSize() >= filter.getMinSize()
        && (!filter.hasMaxSize() || entry.getSize() <= filter.getMaxSize())
        && (!filter.hasMinMtimeMicros() || entry.getMtimeMicros() >= filter.getMinMtimeMicros())
        && (!filter.hasMaxMtimeMicros() || entry.getMtimeMicros() <= filter.getMaxMtimeMicros())
        && (!filter.hasOwner() || entry.getOwner().equals(filter.getOwner()))
        && (!filter.hasGroup() || entry.getGroup().equals(filter.getGroup()));
  }

  /** Returns the sum of two sizes. A negative size stands for an overflow, and stays so. */
  public static long addSizes(long first, long second) {
    return (first | second) < 0 ? -1 : first + second;
  }
}
