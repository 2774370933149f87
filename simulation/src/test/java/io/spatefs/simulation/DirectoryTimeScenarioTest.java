package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step changes its directory's time as of its decision, and only if it commits. */
class DirectoryTimeScenarioTest {
  private static final SpatePath SOURCE = SpatePath.parse("/source");
  private static final long EXPLICIT_MTIME_MICROS = 1_000;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
  private final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);

  @Test
  void recoveredIntentKeepsALaterExplicitMtime() {
    runSuccessfully(scenario.first, createRename());
    setMtime();

    scenario.getOwner(directory).crash();

    assertThat(readMtimeMicros(directory)).isEqualTo(EXPLICIT_MTIME_MICROS);
  }

  @Test
  void recoveredIntentSetsTheTimeOfItsDecision() {
    runSuccessfully(scenario.first, createRename());

    scenario.getOwner(directory).crash();

    assertThat(readMtimeMicros(directory)).isEqualTo(readMtimeMicros(SpatePath.ROOT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateResolutionKeepsTheTimeOfALaterCreate(boolean ownerCrashes) {
    var outcome = scenario.startOperation(createRename());
    scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasResolve());
    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    Attributes created = runSuccessfully(scenario.first, createFile(directory.resolve("later")));

    if (ownerCrashes) {
      scenario.getOwner(directory).crash();
    }

    assertThat(readMtimeMicros(directory)).isEqualTo(created.getCtimeMicros());
  }

  @Test
  void abortedStepChangesNoTime() {
    long initialMicros = readMtimeMicros(directory);
    SpatePath moved = SpatePath.parse("/moved");
    var outcome = scenario.startOperation(createRename());
    var prepared = interceptPreparedReply();

    runSuccessfully(scenario.second, Requests.rename(directory, moved, false));
    prepared.deliverMessage();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.NOT_FOUND);
    assertThat(readMtimeMicros(moved)).isEqualTo(initialMicros);
  }

  @Test
  void stepReplacesAnMtimeThatWasSetBeforeItsDecision() {
    var outcome = scenario.startOperation(createRename());
    var prepared = interceptPreparedReply();

    setMtime();
    prepared.deliverMessage();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    assertThat(readMtimeMicros(directory)).isEqualTo(readMtimeMicros(SpatePath.ROOT));
  }

  private ClientRequest.Builder createRename() {
    runSuccessfully(scenario.first, createFile(SOURCE));
    return Requests.rename(SOURCE, directory.resolve("f"), false);
  }

  private Scenario.Intercepted interceptPreparedReply() {
    return scenario.interceptNext(envelope -> envelope.getPeer().getReply().getIntentId() != 0);
  }

  private void setMtime() {
    runSuccessfully(
        scenario.first,
        Requests.setAttributes(
            directory, changes -> changes.setMtimeMicros(EXPLICIT_MTIME_MICROS)));
  }

  private long readMtimeMicros(SpatePath path) {
    return DirectoryTimes.decode(scenario.second.runOperation(Requests.getChildChangeTime(path)))
        .getMtimeMicros();
  }
}
