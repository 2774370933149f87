package io.spatefs.protocol;

import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.SegmentChecksums;

/** The rules of {@code Extent.checksums}, which verify sources and blobs of format 1. */
public final class ExtentChecksums {
  public static final int VALUE_BYTES = 16;

  /** A source of at most this size needs only {@code ExternalSource.checksum}. */
  public static final int MIN_SEGMENT_BYTES = 4 << 20;

  /** Bounds the size of an entry. */
  public static final int MAX_SEGMENT_COUNT = 512;

  private ExtentChecksums() {}

  /** Returns whether {@code extent} lacks checksums, or is a page that may have such an extent. */
  public static boolean mayLackChecksums(Extent extent) {
    if (extent.hasPage()) {
      return extent.getPage().getHasPlaintext() || !extent.getPage().getSourceFree();
    }
    if (extent.hasChecksums()) {
      return false;
    }
    return ExtentMap.isExternal(extent)
        ? extent.getSource().getChecksum().isEmpty()
            || extent.getSource().getSize() > MIN_SEGMENT_BYTES
        : ExtentMap.hasPlaintext(extent);
  }

  /** Returns whether the checksums of {@code extent} are well-formed and cover its bytes. */
  public static boolean isValid(Extent extent) {
    SegmentChecksums checksums = extent.getChecksums();
    return checksums.getSegmentLength() > 0
        && checksums.getStartOffset() >= 0
        && checksums.getStartOffset() <= extent.getBlobOffset()
        && extent.getBlobOffset() + extent.getLength() <= checksums.getEndOffset()
        && checksums.getValues().size() <= MAX_SEGMENT_COUNT * VALUE_BYTES
        && checksums.getValues().size()
            == (getSegmentIndex(checksums, checksums.getEndOffset() - 1) + 1) * VALUE_BYTES;
  }

  /** Returns the segments of {@code checksums} that overlap {@code [start, end)}. */
  public static SegmentChecksums selectRange(SegmentChecksums checksums, long start, long end) {
    int firstIndex = (int) getSegmentIndex(checksums, start);
    int endIndex = (int) getSegmentIndex(checksums, end - 1) + 1;
    long length = checksums.getSegmentLength();
    return checksums.toBuilder()
        .setStartOffset(checksums.getStartOffset() + firstIndex * length)
        .setEndOffset(
            Math.min(checksums.getEndOffset(), checksums.getStartOffset() + endIndex * length))
        .setValues(
            checksums.getValues().substring(firstIndex * VALUE_BYTES, endIndex * VALUE_BYTES))
        .build();
  }

  private static long getSegmentIndex(SegmentChecksums checksums, long offset) {
    return (offset - checksums.getStartOffset()) / checksums.getSegmentLength();
  }
}
