package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The request options on which the semantics of HDFS are built. */
class HdfsOptionsScenarioTest {
  private static final SpatePath DIRECTORY = SpatePath.parse("/project");
  private static final SpatePath FILE = DIRECTORY.resolve("file");

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(2, 4));
  private final SimulatedClient alice =
      scenario.cluster.addClient(
          new Principal("alice", List.of("staff"), false, false), ClientMode.DIRECT);

  HdfsOptionsScenarioTest() {
    runSuccessfully(scenario.first, Requests.mkdir(DIRECTORY, 0777));
    runSuccessfully(
        scenario.first, Requests.setAttributes(DIRECTORY, update -> update.setGroup("proj")));
  }

  @Test
  void inheritsGroupButNeverWithSetgid() {
    assertThat(
            getStatus(
                Requests.withNewEntry(
                    Requests.create(FILE, 02755, false),
                    newEntry -> newEntry.setInheritGroup(true))))
        .isEqualTo(Status.INVALID_ARGUMENT);
    Attributes file =
        runSuccessfully(
            alice,
            Requests.withNewEntry(
                Requests.create(FILE, 0640, false), newEntry -> newEntry.setInheritGroup(true)));
    assertThat(file.getGroup()).isEqualTo("proj");
  }

  @Test
  void replacesOnlyWritableFile() {
    runSuccessfully(scenario.first, Requests.create(FILE, 0444, false));
    assertThat(
            getStatus(
                Requests.create(FILE, 0644, true, options -> options.setRequireWritable(true))))
        .isEqualTo(Status.PERMISSION_DENIED);
    runSuccessfully(scenario.first, Requests.setAttributes(FILE, update -> update.setMode(0666)));
    runSuccessfully(
        alice, Requests.create(FILE, 0644, true, options -> options.setRequireWritable(true)));
  }

  @Test
  void reportsSymlinkThatEndedRequest() {
    SpatePath link = DIRECTORY.resolve("link");
    runSuccessfully(alice, Requests.createSymlink(link, "../target"));
    runSuccessfully(alice, Requests.create(FILE, 0644, false));
    for (ClientRequest.Builder request :
        List.of(
            Requests.stat(link.resolve("a/b")),
            Requests.list(link, 1),
            Requests.stat(link).setFollowSymlink(true),
            Requests.openForRead(link).setFollowSymlink(true),
            Requests.rename(FILE, link.resolve("a"), false),
            Requests.create(link, 0644, true).setFollowSymlink(true),
            Requests.setAttributes(link, update -> update.setMode(0600)).setFollowSymlink(true))) {
      ClientReply reply = alice.runOperation(request);
      assertThat(reply.getStatus()).isEqualTo(Status.NOT_DIRECTORY);
      assertThat(reply.getSymlink().getPath()).isEqualTo("/project/link");
      assertThat(reply.getSymlink().getTarget()).isEqualTo("../target");
    }
  }

  @Test
  void writesThroughNoForeignLinkInStickyDirectory() {
    SpatePath link = SpatePath.parse("/link");
    runSuccessfully(alice, Requests.createSymlink(link, "target"));
    ClientRequest.Builder overwrite = Requests.create(link, 0644, true).setFollowSymlink(true);
    assertThat(scenario.first.runOperation(overwrite.clone()).getStatus())
        .isEqualTo(Status.PERMISSION_DENIED);
    assertThat(getStatus(overwrite)).isEqualTo(Status.NOT_DIRECTORY);
  }

  @Test
  void givesOnlyHomeRootToOwnerOfRoot() {
    assertThat(
            getStatus(
                Requests.mkdir(
                    SpatePath.parse("/other"), 0700, options -> options.setHomeRoot(true))))
        .isEqualTo(Status.INVALID_ARGUMENT);
    Attributes homeRoot =
        runSuccessfully(
            alice, Requests.mkdir(SpatePath.HOME_ROOT, 0700, options -> options.setHomeRoot(true)));
    assertThat(homeRoot.getOwner()).isEqualTo("root");
    assertThat(homeRoot.getMode()).isEqualTo(01777);
  }

  private Status getStatus(ClientRequest.Builder request) {
    return alice.runOperation(request).getStatus();
  }
}
