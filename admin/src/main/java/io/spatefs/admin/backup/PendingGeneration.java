package io.spatefs.admin.backup;

import io.spatefs.admin.content.ContentHold;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A generation whose contents are being copied, and its hold. If it has several shares, both last
 * for {@code timeout} after this process has ended, so that the other shares can still join.
 */
final class PendingGeneration implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingGeneration.class);
  private static final int RENEWALS_PER_TIMEOUT = 20;

  private final Path directory;
  private final BackupPlan plan;
  private final ContentHold hold;
  private final Duration timeout;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private boolean awaitsShares;

  /** The caller closes {@code hold} after this. */
  PendingGeneration(Path directory, BackupPlan plan, ContentHold hold, Duration timeout) {
    this.directory = directory;
    this.plan = plan;
    this.hold = hold;
    this.timeout = timeout;
    awaitsShares = plan.shareCount() > 1;
    var _ =
        timer.scheduleWithFixedDelay(
            this::renewExpiry, 0, timeout.toMillis() / RENEWALS_PER_TIMEOUT, TimeUnit.MILLISECONDS);
  }

  Generation getGeneration() {
    return new Generation(directory, plan.manifest());
  }

  ShareResults getResults() {
    return plan.getResults(directory);
  }

  Path getWorkDirectory() {
    return BackupPlan.getWorkDirectory(directory);
  }

  /** Makes the generation complete, and ends the hold. */
  synchronized void writeManifest() throws IOException {
    plan.manifest().writeTo(directory);
    setExpiry(Instant.EPOCH);
    awaitsShares = false;
    hold.close();
  }

  private void renewExpiry() {
    setExpiry(Instant.now().plus(timeout));
  }

  private synchronized void setExpiry(Instant expiry) {
    try {
      if (awaitsShares) {
        Files.setLastModifiedTime(BackupPlan.getFile(directory), FileTime.from(expiry));
        hold.setExpiry(expiry);
      }
    } catch (IOException e) {
      // The hold cannot expire while this process runs.
      LOGGER.warn("cannot set the expiry of {}: {}", directory, e.toString());
    }
  }

  @Override
  public void close() {
    timer.close();
    renewExpiry();
  }
}
