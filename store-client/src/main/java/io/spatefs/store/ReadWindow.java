package io.spatefs.store;

import com.google.common.primitives.Ints;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Congestion control for one client's reads of one shard. The number in flight doubles per round
 * trip while the node reports a short queueing delay, and halves while it reports a long one. The
 * backlog of an overloaded store thus stays in its clients, which can refuse work.
 */
final class ReadWindow {
  static final int TARGET_QUEUE_DELAY_MICROS = 20_000;
  static final int MIN_SIZE = 16;

  /** A successor starts with hundreds of misses, and each doubling takes a round trip. */
  static final int INITIAL_SIZE = 64;

  private static final int MAX_SIZE = 4096;
  private static final int AVERAGED_READ_COUNT = 4096;

  private record WaitingRead(
      StoreOperation.Builder operation, Consumer<StoreResult> callback, long submitNanos) {}

  private final EventLoop loop;
  private final BiConsumer<StoreOperation.Builder, Consumer<StoreResult>> sender;
  private final Deque<WaitingRead> waitingReads = new ArrayDeque<>();
  private double size = INITIAL_SIZE;
  private int inFlightCount;

  /** The cost of the waiting reads and of those in flight. */
  private int backlog;

  /** Reported if lower: a client would otherwise lose its priority for good after one stall. */
  private double averageBacklog;

  private int averagedCount;
  private boolean sendScheduled;

  /** {@code sender} calls its callback once, never inline. */
  ReadWindow(EventLoop loop, BiConsumer<StoreOperation.Builder, Consumer<StoreResult>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  void submitRead(StoreOperation.Builder operation, Consumer<StoreResult> callback) {
    backlog += ReadCosts.estimateCost(operation.getRead());
    averagedCount = Math.min(AVERAGED_READ_COUNT, averagedCount + 1);
    averageBacklog += (backlog - averageBacklog) / averagedCount;
    waitingReads.add(new WaitingRead(operation, callback, loop.getMonotonicNanos()));
    scheduleSend();
  }

  /** At the end of the iteration, so that the first reads of a burst report the whole burst. */
  private void scheduleSend() {
    if (!sendScheduled && !waitingReads.isEmpty()) {
      sendScheduled = true;
      loop.execute(this::sendWaitingReads);
    }
  }

  private void sendWaitingReads() {
    sendScheduled = false;
    while (inFlightCount < size && !waitingReads.isEmpty()) {
      WaitingRead read = waitingReads.removeFirst();
      inFlightCount++;
      long waitMicros = (loop.getMonotonicNanos() - read.submitNanos) / 1000;
      read.operation
          .setBacklog((int) Math.min(backlog, averageBacklog))
          .setWaitMicros(Ints.saturatedCast(waitMicros));
      sender.accept(read.operation, result -> onResult(read, result));
    }
  }

  private void onResult(WaitingRead read, StoreResult result) {
    inFlightCount--;
    backlog -= ReadCosts.estimateCost(read.operation.getRead());
    if (result.getQueueDelayMicros() > TARGET_QUEUE_DELAY_MICROS) {
      size = Math.max(MIN_SIZE, size - 0.5);
    } else if (!waitingReads.isEmpty()) {
      size = Math.min(MAX_SIZE, size + 1);
    }
    scheduleSend();
    read.callback.accept(result);
  }
}
