package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.OperationType;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetryScenarioTest {
  private static final SpatePath FILE = SpatePath.parse("/f");

  private final Scenario scenario =
      new Scenario(
          ClusterOptions.createDefault(3, 8).withSetting(Setting.OUTCOME_RETENTION, "10s"));

  @AfterEach
  void checkCluster() {
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE", "DELETE", "RENAME"})
  void returnsOriginalOutcomeAfterServerDiesWithReply(OperationType type) {
    SpatePath target = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT).resolve("target");
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome =
        scenario.startOperation(
            switch (type) {
              case CREATE -> createFile(target);
              case DELETE -> Requests.delete(FILE, false);
              default -> Requests.rename(FILE, target, false);
            });
    var lostReply = scenario.interceptNext(Envelope::hasClientReply);
    lostReply.sender().getProcess().crash();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(outcome.get().getAttributes())
        .isEqualTo(lostReply.envelope().getClientReply().getAttributes());
    assertThat(scenario.second.runOperation(createFile(target)).getStatus())
        .isEqualTo(type == OperationType.DELETE ? Status.OK : Status.ALREADY_EXISTS);
  }

  @Test
  void retriedDeleteKeepsFileThatWasCreatedMeanwhile() {
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome = scenario.startOperation(Requests.delete(FILE, false));
    scenario.interceptNext(Envelope::hasClientReply);
    Attributes recreated = runSuccessfully(scenario.second, createFile(FILE));

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(runSuccessfully(scenario.first, Requests.stat(FILE))).isEqualTo(recreated);
  }

  @Test
  void delayedFirstAttemptDoesNotRestoreDeletedFile() {
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void delayedFirstAttemptDoesNotRunAfterItsRetryFailed() {
    runSuccessfully(scenario.second, createFile(FILE));
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.ALREADY_EXISTS);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void refusesRequestOlderThanRetryHistory() {
    var outcome = scenario.startOperation(createFile(FILE));
    var firstAttempt = scenario.interceptNext(Envelope::hasClientRequest);
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    scenario.scheduler.runFor(25 * Scheduler.SECOND);
    runSuccessfully(scenario.second, Requests.delete(FILE, false));

    assertThat(deliverAttempt(firstAttempt)).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(scenario.getStatStatus(FILE)).isEqualTo(Status.NOT_FOUND);
  }

  private Status deliverAttempt(Scenario.Intercepted attempt) {
    attempt.deliverMessage();
    return scenario.interceptNext(Envelope::hasClientReply).envelope().getClientReply().getStatus();
  }
}
