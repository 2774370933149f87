package io.spatefs.namenode.warmup;

import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.TrainingState;

/** The training run that compiles an instance's code before load arrives. Methods never block. */
@FunctionalInterface
public interface Training {

  /** For an instance that has no code to compile, such as a simulated one. */
  Training COMPLETED = () -> TrainingState.TRAINED;

  TrainingState getState();

  /** Called for each routing table. {@code assigned} is whether it gives this instance work. */
  default void onRoutingChange(boolean assigned) {}

  /** Ends a running training early. */
  default void cancel() {}

  /** Runs {@code callback} on any thread, once the state is not {@code TRAINING}. */
  default void addEndListener(Runnable callback) {
    callback.run();
  }

  /** Sets the training's state and CPU time in {@code report}. */
  default LoadReport.Builder addToReport(LoadReport.Builder report) {
    return report.setTrainingState(getState());
  }
}
