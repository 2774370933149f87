package io.spatefs.namenode;

import io.spatefs.protocol.transport.NettyRuntime;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Ends an instance whose read of the secret file hangs. It would otherwise keep its partitions,
 * although it refuses every token.
 */
final class SecretFileWatch {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Checks are counted instead of time, so that a pause of the process counts only once. */
  private static final int MAX_FAILED_CHECK_COUNT = 10;

  private final NettyRuntime runtime;
  private long previousReadCount;
  private int failedCheckCount;

  SecretFileWatch(NettyRuntime runtime) {
    this.runtime = runtime;
  }

  void start() {
    runtime.scheduleRepeating(CHECK_INTERVAL, this::checkLastRead);
  }

  private void checkLastRead() {
    // The age of the last read would prove nothing, because it is high at the end of each pause.
    long readCount = runtime.getTimelyCredentialReadCount();
    failedCheckCount = readCount > previousReadCount ? 0 : failedCheckCount + 1;
    previousReadCount = readCount;
    if (failedCheckCount == MAX_FAILED_CHECK_COUNT) {
      LoggerFactory.getLogger(SecretFileWatch.class)
          .error(
              "Exiting: no read of secret.file has been in time for {} s",
              CHECK_INTERVAL.multipliedBy(failedCheckCount).toSeconds());
      runtime.haltProcess();
    }
  }
}
