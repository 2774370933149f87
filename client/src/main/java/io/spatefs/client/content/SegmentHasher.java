package io.spatefs.client.content;

import static io.spatefs.client.content.DataRuns.BLOCK_BYTES;
import static io.spatefs.protocol.ExtentChecksums.VALUE_BYTES;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentChecksums;
import io.spatefs.protocol.wire.SegmentChecksums;
import java.nio.ByteBuffer;

/** Computes the {@link SegmentChecksums} of a range from its data runs. */
final class SegmentHasher implements DataRuns.Visitor {
  private final long start;
  private final long end;
  private final long segmentLength;
  private final ByteString.Output values = ByteString.newOutput();
  private SourceChecksum checksum = new SourceChecksum();
  private long segmentStart;

  /** Uses the segment length for checksums that are stored. */
  SegmentHasher(long start, long end) {
    this(
        start,
        end,
        Math.max(
            ExtentChecksums.MIN_SEGMENT_BYTES,
            divideRange(end - start, ExtentChecksums.MAX_SEGMENT_COUNT)));
  }

  SegmentHasher(long start, long end, long segmentLength) {
    this.start = start;
    this.end = end;
    this.segmentLength = segmentLength;
    segmentStart = start;
  }

  /** Returns the least aligned length that divides {@code length} into at most {@code count}. */
  static long divideRange(long length, int count) {
    return ((length - 1) / count / BLOCK_BYTES + 1) * BLOCK_BYTES;
  }

  @Override
  public void visitRun(long offset, ByteBuffer bytes) {
    for (int index = 0; index < bytes.limit(); ) {
      while (offset + index >= segmentStart + segmentLength) {
        finishSegment();
      }
      int length = (int) (Math.min(bytes.limit(), segmentStart + segmentLength - offset) - index);
      checksum.visitRun(offset + index, bytes.slice(index, length));
      index += length;
    }
  }

  SegmentChecksums computeChecksums() {
    while (segmentStart < end) {
      finishSegment();
    }
    return SegmentChecksums.newBuilder()
        .setStartOffset(start)
        .setEndOffset(end)
        .setSegmentLength(segmentLength)
        .setValues(values.toByteString())
        .build();
  }

  private void finishSegment() {
    values.write(checksum.computeValue().toByteArray(), 0, VALUE_BYTES);
    checksum = new SourceChecksum();
    segmentStart += segmentLength;
  }
}
