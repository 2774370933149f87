package io.spatefs.namenode;

import io.spatefs.namenode.warmup.TrainingHost;
import io.spatefs.namenode.warmup.WarmUp;
import io.spatefs.protocol.wire.TrainingState;

/** Runs one training and exits. An invoker records the AOT cache from this process. */
public final class RecordedNamenode {
  private RecordedNamenode() {}

  /** Takes a {@code tls.mode}. */
  public static void main(String[] arguments) {
    WarmUp.runOperations();
    TrainingHost training = NamenodeMain.createTraining(arguments[0]);
    training.runTraining();
    System.exit(training.getState() == TrainingState.TRAINED ? 0 : 1);
  }
}
