package io.spatefs.protocol.security;

import io.spatefs.protocol.config.ConfigurationException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Credentials that follow their file, so that rotation and revocation need no restart. */
public final class ReloadingCredentials implements Supplier<Credentials> {
  private static final Duration MAX_AGE = Duration.ofSeconds(2);

  /** {@code expiryClockMillis} is 0 if that clock was unknown. */
  private record ReadTime(long monotonicNanos, long expiryClockMillis) {
    ReadTime() {
      this(System.nanoTime(), ExpiryClock.getMinMillis());
    }
  }

  private final Supplier<Credentials> reader;
  private volatile ReadTime lastReadTime = new ReadTime();
  private volatile Credentials current;
  private final AtomicLong timelyReadCount = new AtomicLong();
  private boolean failing;

  /** Calls {@code reader} now, and at each {@link #reload}. */
  public ReloadingCredentials(Supplier<Credentials> reader) {
    this.reader = reader;
    this.current = reader.get();
  }

  /** Blocks on the file. If it is unusable, the previous credentials stay in effect. */
  public synchronized void reload() {
    ReadTime startTime = new ReadTime();
    try {
      current = reader.get();
      failing = false;
    } catch (ConfigurationException e) {
      if (!failing) {
        LoggerFactory.getLogger(ReloadingCredentials.class)
            .warn("Keeping the previous credentials: {}", e.getMessage());
      }
      failing = true;
    }
    lastReadTime = startTime;
    if (isRecent()) {
      timelyReadCount.incrementAndGet();
    }
  }

  /** Returns how many reloads were still {@link #isRecent recent} at their end. */
  public long getTimelyReadCount() {
    return timelyReadCount.get();
  }

  /**
   * Returns false while a revocation may be unread, as after a pause. If the pause stopped the
   * monotonic clock, only the coordinators' median shows it.
   */
  public boolean isRecent() {
    ReadTime readTime = lastReadTime;
    return System.nanoTime() - readTime.monotonicNanos < MAX_AGE.toNanos()
        && (readTime.expiryClockMillis == 0
            || ExpiryClock.getMinMillis() - readTime.expiryClockMillis < MAX_AGE.toMillis());
  }

  @Override
  public Credentials get() {
    return current;
  }
}
