package io.spatefs.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.protocol.config.Settings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The offered rate of all generators together, as a piecewise linear function of time. */
public final class LoadProfile {
  private static final Pattern SEGMENT =
      Pattern.compile("\\s*(\\d{1,9})(?:-(\\d{1,9}))?:(\\S+)\\s*");

  private record Segment(double startRate, double endRate, long durationNanos) {}

  private final String description;
  private final List<Segment> segments;

  private LoadProfile(String description, List<Segment> segments) {
    this.description = description;
    this.segments = segments;
    checkArgument(
        getPeakRate() > 0 && getDurationNanos() > 0,
        "load '%s' needs a rate and a duration above 0",
        description);
  }

  /** Returns a closed loop: each worker starts an operation as soon as its previous one ends. */
  public static LoadProfile createSaturating(Duration duration) {
    return new LoadProfile(
        "saturating",
        List.of(
            new Segment(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, duration.toNanos())));
  }

  public static LoadProfile createConstant(int rate, Duration duration) {
    return new LoadProfile(
        rate + ":" + duration.toMillis() + "ms",
        List.of(new Segment(rate, rate, duration.toNanos())));
  }

  /** Parses segments such as {@code 3000:20s,3000-250000:60s,250000:3m}. */
  public static LoadProfile parse(String text) {
    return new LoadProfile(
        text, Arrays.stream(text.split(",", -1)).map(LoadProfile::parseSegment).toList());
  }

  private static Segment parseSegment(String text) {
    Matcher matcher = SEGMENT.matcher(text);
    checkArgument(
        matcher.matches(),
        "--profile has the segment '%s'; expected RATE:DURATION or RATE-RATE:DURATION",
        text);
    return new Segment(
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(matcher.group(2) == null ? 1 : 2)),
        Settings.parseDuration("a duration in --profile", matcher.group(3)).toNanos());
  }

  public boolean isSaturating() {
    return Double.isInfinite(segments.getFirst().startRate);
  }

  public long getDurationNanos() {
    return segments.stream().mapToLong(Segment::durationNanos).sum();
  }

  public double getPeakRate() {
    return segments.stream()
        .mapToDouble(segment -> Math.max(segment.startRate, segment.endRate))
        .max()
        .orElseThrow();
  }

  /** Returns the operations per second at {@code elapsedNanos}, or 0 after the end. */
  public double getRate(long elapsedNanos) {
    long offsetNanos = elapsedNanos;
    for (Segment segment : segments) {
      if (offsetNanos < segment.durationNanos) {
        return segment.startRate == segment.endRate
            ? segment.startRate
            : segment.startRate
                + (segment.endRate - segment.startRate) * offsetNanos / segment.durationNanos;
      }
      offsetNanos -= segment.durationNanos;
    }
    return 0;
  }

  @Override
  public String toString() {
    return description;
  }
}
