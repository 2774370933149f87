package io.spatefs.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.store.server.OperationQueue;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients' {@link ReadWindow}s against one node's {@link OperationQueue}, in virtual time. */
class ReadCongestionTest {
  private static final int READS_PER_SECOND = 40_000;
  private static final int STEADY_RATE = READS_PER_SECOND / 4;
  private static final int CLIENT_COUNT = 300;
  private static final Duration ROUND_TRIP = Duration.ofMillis(2);

  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final OperationQueue<Runnable> queue = new OperationQueue<>(Integer.MAX_VALUE);
  private LongSummaryStatistics queueDelaysMicros = new LongSummaryStatistics();
  private int readsPerSecond = READS_PER_SECOND;

  ReadCongestionTest() {
    serveReads();
  }

  @Test
  void queueStaysShortWhenTheNodeSlowsDown() {
    startFlood(createWindow(), 20_000);
    measureSecond();
    readsPerSecond /= 10;

    assertThat(measureSecond().getMax()).isLessThan(3 * ReadWindow.TARGET_QUEUE_DELAY_MICROS);
  }

  @Test
  void oneClientGetsTheWholeCapacityAndKeepsItsBacklog() {
    startFlood(createWindow(), 20_000);

    LongSummaryStatistics delays = measureSecond();

    assertThat(delays.getCount()).isGreaterThan(READS_PER_SECOND * 99 / 100);
    assertThat(delays.getMax()).isLessThan(3 * ReadWindow.TARGET_QUEUE_DELAY_MICROS);
  }

  @Test
  void busyClientThatKeepsUpOvertakesAStampede() {
    LongSummaryStatistics latencies = startSteadyLoad(createWindow());
    measureSecond();
    List<LongSummaryStatistics> floods = startStampede();

    LongSummaryStatistics delays = measureSecond();

    assertThat(latencies.getMax()).isLessThan(3 * ROUND_TRIP.toNanos());
    assertThat(delays.getCount()).isGreaterThan(READS_PER_SECOND * 99 / 100);
    assertThat(floods).allMatch(flood -> flood.getCount() > READS_PER_SECOND / CLIENT_COUNT / 2);
  }

  @Test
  void busyClientRecoversFromABurstInAStampede() {
    ReadWindow window = createWindow();
    startSteadyLoad(window);
    measureSecond();
    startStampede();
    IntStream.range(0, 300).forEach(_ -> submitRead(window, new LongSummaryStatistics(), () -> {}));
    measureSecond();
    var latencies = new LongSummaryStatistics();

    submitRead(window, latencies, () -> {});
    measureSecond();

    assertThat(latencies.getMax()).isBetween(0L, 3 * ROUND_TRIP.toNanos());
  }

  @Test
  void busyClientThatFellBehindInAStampedeKeepsItsRate() {
    startStampede();
    ReadWindow window = createWindow();
    IntStream.range(0, 1_000)
        .forEach(_ -> submitRead(window, new LongSummaryStatistics(), () -> {}));
    LongSummaryStatistics latencies = startSteadyLoad(window);
    IntStream.range(0, 2).forEach(_ -> measureSecond());
    long startCount = latencies.getCount();

    measureSecond();

    assertThat((latencies.getCount() - startCount) / 2).isGreaterThan(STEADY_RATE * 3 / 4);
  }

  private void serveReads() {
    Stream.ofNullable(queue.poll()).forEach(Runnable::run);
    loop.schedule(Duration.ofSeconds(1).dividedBy(readsPerSecond), this::serveReads);
  }

  private ReadWindow createWindow() {
    return new ReadWindow(loop, this::sendRead);
  }

  private List<LongSummaryStatistics> startStampede() {
    List<LongSummaryStatistics> floods =
        Stream.generate(() -> startFlood(createWindow(), 100)).limit(CLIENT_COUNT).toList();
    loop.runUntil(() -> false, Duration.ofMillis(500).toNanos());
    return floods;
  }

  private LongSummaryStatistics startSteadyLoad(ReadWindow window) {
    var latencies = new LongSummaryStatistics();
    loop.scheduleRepeating(
        Duration.ofSeconds(1).dividedBy(STEADY_RATE),
        () -> submitRead(window, latencies, () -> {}));
    return latencies;
  }

  /** Returns the node's queueing delays in the second after the next. */
  private LongSummaryStatistics measureSecond() {
    loop.runUntil(() -> false, Duration.ofSeconds(1).toNanos());
    queueDelaysMicros = new LongSummaryStatistics();
    loop.runUntil(() -> false, Duration.ofSeconds(1).toNanos());
    return queueDelaysMicros;
  }

  /** Keeps {@code readCount} reads unanswered. Returns their latencies in nanoseconds. */
  private LongSummaryStatistics startFlood(ReadWindow window, int readCount) {
    var latencies = new LongSummaryStatistics();
    for (int index = 0; index < readCount; index++) {
      repeatRead(window, latencies);
    }
    return latencies;
  }

  private void repeatRead(ReadWindow window, LongSummaryStatistics latencies) {
    submitRead(window, latencies, () -> repeatRead(window, latencies));
  }

  private void submitRead(ReadWindow window, LongSummaryStatistics latencies, Runnable callback) {
    long startNanos = loop.getMonotonicNanos();
    window.submitRead(
        StoreOperation.newBuilder().setRead(Read.getDefaultInstance()),
        _ -> {
          latencies.accept(loop.getMonotonicNanos() - startNanos);
          callback.run();
        });
  }

  private void sendRead(StoreOperation.Builder operation, Consumer<StoreResult> callback) {
    long arrivalNanos = loop.getMonotonicNanos();
    queue.offer(
        operation.build(),
        arrivalNanos,
        () -> {
          int delayMicros = (int) ((loop.getMonotonicNanos() - arrivalNanos) / 1000);
          queueDelaysMicros.accept(delayMicros);
          StoreResult result = StoreResult.newBuilder().setQueueDelayMicros(delayMicros).build();
          loop.schedule(ROUND_TRIP, () -> callback.accept(result));
        });
  }
}
