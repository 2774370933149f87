package io.spatefs.store.postgres;

import com.google.common.primitives.Ints;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation in progress. One thread has it at a time. */
final class Call {
  final StoreOperation operation;
  private final Consumer<StoreResult.@Nullable Builder> callback;
  final long submitNanos = System.nanoTime();
  private int queueDelayMicros;

  /** Null makes the client send the operation again. */
  StoreResult.@Nullable Builder result;

  Call(StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    this.operation = operation;
    this.callback = callback;
  }

  void recordStart() {
    queueDelayMicros = Ints.saturatedCast((System.nanoTime() - submitNanos) / 1000);
  }

  void deliverResult() {
    if (result != null && operation.hasRead()) {
      result.setQueueDelayMicros(queueDelayMicros);
    }
    callback.accept(result);
  }
}
