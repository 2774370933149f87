package io.spatefs.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.bench.target.ClientKind;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one generator connects and starts, for built-in workloads and traces alike.
 *
 * @param startTime the start of the measurement, common to all shards; null to start when ready
 * @param timeout how long an operation is retried, and how long the run waits for the last ones
 */
public record ClientPlan(
    int threadCount,
    ClientKind clientKind,
    Shard shard,
    @Nullable Instant startTime,
    Duration timeout) {
  /** How long an interrupted run waits for the operations that are already due. */
  public static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(1);

  public static final ClientPlan DEFAULT =
      new ClientPlan(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6),
          ClientKind.SHARED,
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

  /** Returns the time until which a shard waits for the setup of the others. */
  public Instant computeSetupDeadline(Duration warmup) {
    return startTime == null ? Instant.now().plus(timeout) : startTime.minus(warmup);
  }

  /** Returns what a report states about the generator. */
  public Map<String, Object> getConditions() {
    return Map.of(
        "clients",
        clientKind.name().toLowerCase(Locale.ROOT),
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
