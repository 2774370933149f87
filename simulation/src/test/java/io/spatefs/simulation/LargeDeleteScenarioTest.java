package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The permission check of a recursive delete, past the first page of a directory. */
class LargeDeleteScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/top");
  private static final SpatePath LARGE = TOP.resolve("large");
  private static final int ENTRY_COUNT = 2_500;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
  private final SimulatedClient superuser = scenario.second;
  private final SimulatedClient user =
      scenario.cluster.addClient(
          new Principal("alice", List.of(), false, false), ClientMode.DIRECT);

  private void createLargeDirectory(int mode, Function<SpatePath, ClientRequest.Builder> creation) {
    runSuccessfully(user, Requests.mkdir(TOP, 0755));
    runSuccessfully(superuser, Requests.mkdir(LARGE, mode));
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < ENTRY_COUNT; index++) {
      user.startOperation(
          creation.apply(LARGE.resolve("e" + (10_000 + index))),
          reply -> statuses.add(reply.getStatus()));
    }
    scenario.waitUntil(() -> statuses.size() == ENTRY_COUNT);
    assertThat(statuses).containsOnly(Status.OK);
  }

  private Status deleteSubtree() {
    return user.runOperation(Requests.delete(TOP, true)).getStatus();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAProtectedSubdirectoryAtAnyIndex(boolean amongDirectories) {
    createLargeDirectory(
        0777, path -> amongDirectories ? Requests.mkdir(path, 0755) : createFile(path));
    for (String name : List.of("e10998x", "e10999x", "e11998x", "e11999x", "z")) {
      SpatePath protectedDirectory = scenario.makeDirectory(LARGE.resolve(name));
      runSuccessfully(superuser, createFile(protectedDirectory.resolve("file")));
      assertThat(deleteSubtree()).as(name).isEqualTo(Status.PERMISSION_DENIED);
      runSuccessfully(superuser, Requests.delete(protectedDirectory, true));
    }
    assertThat(deleteSubtree()).isEqualTo(Status.OK);
  }

  @Test
  void findsAnotherOwnersFileUnderTheStickyBit() {
    createLargeDirectory(01777, Scenario::createFile);
    runSuccessfully(superuser, createFile(LARGE.resolve("z")));
    assertThat(deleteSubtree()).isEqualTo(Status.PERMISSION_DENIED);
    runSuccessfully(superuser, Requests.delete(LARGE.resolve("z"), false));
    assertThat(deleteSubtree()).isEqualTo(Status.OK);
  }
}
