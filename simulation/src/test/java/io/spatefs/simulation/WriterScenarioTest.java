package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
  private final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
  private final SpatePath file = directory.resolve("f");
  private final long fileId = runSuccessfully(scenario.second, Scenario.createFile(file)).getId();

  @Test
  void followsFileThatTakesNameOfItsDirectory() {
    ClientRequest.Builder append = openWriter(file, 0);
    SpatePath moved = SpatePath.parse("/moved");
    runSuccessfully(scenario.second, Requests.rename(file, moved, false));
    runSuccessfully(scenario.second, Requests.delete(directory, false));
    runSuccessfully(scenario.second, Requests.rename(moved, directory, false));

    assertThat(runSuccessfully(scenario.first, append).getSize()).isEqualTo(1);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void writersOfTwoPartitionsFollowRenamesAndLink() {
    SpatePath moved = SpatePath.parse("/moved");
    List<ClientRequest.Builder> appends =
        new ArrayList<>(List.of(openWriter(file, 0), openWriter(file, 1)));
    runSuccessfully(scenario.second, Requests.rename(file, moved, false));
    appends.add(openWriter(moved, 2));
    runSuccessfully(scenario.second, Requests.rename(moved, file, false));
    runSuccessfully(scenario.second, Requests.link(file, moved));

    assertThat(scenario.runConcurrently(scenario.first, appends)).containsOnly(Status.OK);
    assertThat(runSuccessfully(scenario.second, Requests.stat(moved)).getSize()).isEqualTo(3);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  /** Returns the request that appends a byte and closes the new writer. */
  private ClientRequest.Builder openWriter(SpatePath path, int index) {
    ClientRequest.Builder request = Requests.openForWrite(path, false).setExpectedId(fileId);
    ContentWriter writer =
        ClientRequests.getWriterBuilder(request)
            .setToken(ByteString.copyFromUtf8("%016d".formatted(index)))
            .build();
    return request
        .setLocator(scenario.first.runOperation(request.clone()).getContent().getLocator())
        .setCommitContent(
            CommitContentRequest.newBuilder()
                .setWriter(writer)
                .setEdit(ContentEdit.newBuilder().setAppend(true).setMinSize(1))
                .setClose(true));
  }
}
