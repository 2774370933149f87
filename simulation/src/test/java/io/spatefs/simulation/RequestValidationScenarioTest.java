package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;

/** Requests that the client library does not build. */
class RequestValidationScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 8));

  @Test
  void createThatClaimsARedirectCannotChooseItsOwner() {
    SpatePath directory = SpatePath.parse("/open");
    SpatePath file = directory.resolve("file");
    runSuccessfully(scenario.first, Requests.mkdir(directory, 0777));
    Attributes original = runSuccessfully(scenario.first, createFile(file));
    runSuccessfully(scenario.first, Requests.link(file, directory.resolve("link")));
    ClientRequest request =
        Requests.withNewEntry(Requests.create(file, 04755, true), entry -> entry.setOwner("root"))
            .setRedirectedToInode(true)
            .setPartition((scenario.getPartition(directory) + 1) % 8)
            .setTimestampMicros(original.getCtimeMicros())
            .setAttempt(1)
            .build();

    assertThat(scenario.sendAttempt("alice", request).getStatus()).isEqualTo(Status.REDIRECT);
    assertThat(runSuccessfully(scenario.first, Requests.stat(file)).getId())
        .isEqualTo(original.getId());
  }
}
