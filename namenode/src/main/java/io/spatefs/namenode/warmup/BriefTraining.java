package io.spatefs.namenode.warmup;

import io.spatefs.protocol.wire.TrainingState;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats the {@link WarmUp} until the JVM's first compiler has run. This is for an instance that
 * lacks the time or the cores for a {@link TrainingHost}, so it ends as {@code UNTRAINED}.
 */
public final class BriefTraining implements Training {
  /** The JVM compiles a method after about 200 calls. */
  static final int CALL_COUNT = 400;

  private final CompletableFuture<TrainingState> result = new CompletableFuture<>();
  private boolean started;

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it: serving instances go first.
  public void onRoutingChange(boolean assigned) {
    if (assigned) {
      cancel();
    } else if (!started && !result.isDone()) {
      started = true;
      Thread.ofPlatform()
          .name("spate-warm-up")
          .daemon()
          .priority(Thread.MIN_PRIORITY)
          .start(this::runRounds);
    }
  }

  private void runRounds() {
    try {
      WarmUp.runRounds(round -> round < CALL_COUNT && !result.isDone());
    } finally {
      cancel();
    }
  }

  @Override
  public TrainingState getState() {
    return result.getNow(TrainingState.TRAINING);
  }

  @Override
  public void cancel() {
    result.complete(TrainingState.UNTRAINED);
  }

  @Override
  public void addEndListener(Runnable callback) {
    result.thenRun(callback);
  }
}
