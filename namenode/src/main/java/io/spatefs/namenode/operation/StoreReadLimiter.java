package io.spatefs.namenode.operation;

import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.wait.TokenBucket;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Keeps this instance within its share of the fleet's store read budget. Load is balanced per
 * instance, so the shares are equal, and they add up to the budget at any fleet size.
 */
final class StoreReadLimiter {
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(2);
  private static final int ROWS_PER_TOKEN = 128;

  private final Instance instance;
  private final TokenBucket budget;
  private final Deque<Runnable> readsForWrites = new ArrayDeque<>();
  private final Deque<Runnable> otherReads = new ArrayDeque<>();
  private int pendingCount;
  private boolean refillScheduled;

  StoreReadLimiter(Instance instance) {
    this.instance = instance;
    NamenodeOptions options = instance.options;
    this.budget =
        new TokenBucket(
            instance.loop,
            () ->
                Math.ceilDiv(
                    options.storeReadsPerSecond(),
                    Math.max(1, instance.getRouting().getTable().getInstancesCount())));
  }

  void requireCapacity() {
    if (pendingCount >= instance.options.maxPendingOperations()) {
      throw new OperationException(Status.OVERLOADED, "too many store reads are pending");
    }
  }

  /** Reads for admitted writes go first. */
  void read(Read read, boolean forWrite, Consumer<ReadResult> callback) {
    pendingCount++;
    (forWrite ? readsForWrites : otherReads).add(() -> send(read, callback));
    sendWithinBudget();
  }

  private void send(Read read, Consumer<ReadResult> callback) {
    budget.consume(1);
    instance.meter.recordStoreRead();
    instance.store.read(
        read,
        result -> {
          pendingCount--;
          budget.consume(result.getValuesCount() / ROWS_PER_TOKEN);
          callback.accept(result);
        });
  }

  private void sendWithinBudget() {
    while (!refillScheduled && !(readsForWrites.isEmpty() && otherReads.isEmpty())) {
      if (budget.hasTokens()) {
        (readsForWrites.isEmpty() ? otherReads : readsForWrites).removeFirst().run();
      } else {
        refillScheduled = true;
        instance.loop.schedule(
            REFILL_INTERVAL,
            () -> {
              refillScheduled = false;
              sendWithinBudget();
            });
      }
    }
  }
}
