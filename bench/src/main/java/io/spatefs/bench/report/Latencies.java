package io.spatefs.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** A latency distribution with 1% precision, in which an unfinished operation is infinite. */
public final class Latencies {
  /** Stands for infinity in the histogram: 12 days. */
  static final long INFINITE_MICROS = 1L << 40;

  private static final int SIGNIFICANT_DIGITS = 2;

  private Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);

  public void recordMicros(long micros) {
    histogram.recordValue(Math.clamp(micros, 0, INFINITE_MICROS));
  }

  public void add(Latencies other) {
    histogram.add(other.histogram);
  }

  /** Returns the number of operations, unfinished ones included. */
  public long getCount() {
    return histogram.getTotalCount();
  }

  public long getUnfinishedCount() {
    return histogram.getMaxValue() < INFINITE_MICROS
        ? 0
        : histogram.getCountAtValue(INFINITE_MICROS);
  }

  /** Returns the upper bound of the bucket at {@code percentile} (0 to 100), or 0 if empty. */
  public double getPercentileMillis(double percentile) {
    long micros = histogram.getValueAtPercentile(percentile);
    return micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }

  /** Switches to a sparse representation, which is smaller but slower to update. */
  void compact() {
    Histogram packed = new PackedHistogram(2 * INFINITE_MICROS, SIGNIFICANT_DIGITS);
    packed.add(histogram);
    histogram = packed;
  }

  /** Returns HdrHistogram's compressed encoding in Base64. */
  String encode() {
    // A histogram retains its encoder's buffer and encodes its range, so encode a minimal copy.
    Histogram copy = new Histogram(Math.max(2, histogram.getMaxValue()), SIGNIFICANT_DIGITS);
    copy.add(histogram);
    ByteBuffer buffer = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
    int length = copy.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  static Latencies decode(String encoded) {
    Latencies latencies = new Latencies();
    try {
      latencies.histogram.add(
          Histogram.decodeFromCompressedByteBuffer(
              ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("report has a corrupt histogram", e);
    }
    return latencies;
  }
}
