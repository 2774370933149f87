package io.spatefs.fuse.inode;

/**
 * Tells the writes of a stream from isolated ones. A write continues a series if its pause is
 * shorter than a publication, so an isolated write that waits for one at most doubles its time.
 */
final class WriteSeries {
  private long publicationNanos;
  private long endNanos;

  WriteSeries(long nowNanos) {
    endNanos = nowNanos;
  }

  boolean isContinuedAt(long nowNanos) {
    return nowNanos - endNanos < 0;
  }

  void recordWrite(long startNanos, long returnNanos, boolean published) {
    if (published) {
      publicationNanos = returnNanos - startNanos;
    }
    endNanos = returnNanos + publicationNanos;
  }
}
