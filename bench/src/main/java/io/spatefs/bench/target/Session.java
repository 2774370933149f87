package io.spatefs.bench.target;

import java.util.function.Consumer;

/** A client of the target, confined to the thread of its {@link ClientLoop}. */
public interface Session {
  /**
   * Runs {@code operation} with retries. Calls {@code callback} once, on the loop, never inline.
   */
  void execute(Operation operation, Consumer<Result> callback);

  /** Closes the sockets of a dedicated session. */
  default void close() {}
}
