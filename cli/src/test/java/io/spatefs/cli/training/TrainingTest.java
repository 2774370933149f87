package io.spatefs.cli.training;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.namenode.NamenodeMain;
import io.spatefs.namenode.warmup.TrainingHost;
import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.TrainingState;
import org.junit.jupiter.api.Test;

/** Runs a spare's training with its real driver process, and a tenth of the tasks. */
class TrainingTest {
  @Test
  void everyOperationOfTheWorkloadSucceeds() {
    LoadReport report = runTraining("always");

    assertThat(report.getTrainingState()).isEqualTo(TrainingState.TRAINED);
    assertThat(report.getFailedTrainingCount()).isZero();
  }

  @Test
  void driverFailureIsReported() {
    LoadReport report = runTraining("invalid");

    assertThat(report.getTrainingState()).isEqualTo(TrainingState.UNTRAINED);
    assertThat(report.getFailedTrainingCount()).isOne();
  }

  private static LoadReport runTraining(String tlsMode) {
    TrainingHost training = NamenodeMain.createTraining(tlsMode, TrainingHost.FULL_TASK_COUNT / 10);
    training.runTraining();
    return training.addToReport(LoadReport.newBuilder()).build();
  }
}
