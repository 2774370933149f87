package io.spatefs.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one generator connects and starts, for built-in workloads and traces alike.
 *
 * @param dedicatedSessions whether each worker has its own session and sockets
 * @param startTime the start of the measurement, common to all shards; null to start when ready
 * @param timeout how long an operation is retried, and how long the run waits for the last ones
 */
public record ClientPlan(
    int threadCount,
    boolean dedicatedSessions,
    Shard shard,
    @Nullable Instant startTime,
    Duration timeout) {
  /** How long an interrupted run waits for the operations that are already due. */
  public static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(1);

  public static final ClientPlan DEFAULT =
      new ClientPlan(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6),
          false,
          Shard.WHOLE,
          null,
          Duration.ofMinutes(1));

  public ClientPlan {
    checkArgument(
        threadCount >= 1 && threadCount <= 1024,
        "--threads is %s; expected 1 to 1024",
        threadCount);
    checkArgument(timeout.isPositive(), "--timeout must be above 0");
  }

  /** Returns the {@link System#nanoTime} of the start, which is at least {@code lead} from now. */
  public long computeStartNanos(Duration lead) {
    if (startTime == null) {
      return System.nanoTime() + lead.toNanos();
    }
    Duration remaining = Duration.between(Instant.now(), startTime);
    checkArgument(
        remaining.compareTo(lead) >= 0,
        "--start-at is %s ms too early for the setup and the warm-up",
        lead.minus(remaining).toMillis());
    return System.nanoTime() + remaining.toNanos();
  }

  /** Returns what a report states about the generator. */
  public Map<String, Object> getConditions() {
    return Map.of(
        "clients",
        dedicatedSessions ? "separate" : "shared",
        "shard",
        shard.toString(),
        "generator_thread_count",
        threadCount,
        "generator_core_count",
        Runtime.getRuntime().availableProcessors(),
        "generator_platform",
        System.getProperty("os.name")
            + " "
            + System.getProperty("os.arch")
            + ", Java "
            + Runtime.version().feature());
  }
}
