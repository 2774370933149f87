package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No operation and no background work builds a commit that the store rejects for its size. */
class CommitSizeScenarioTest {
  private static final int FILE_COUNT = 128;
  private static final int RESERVED_KEY_COUNT = 3_400;

  @Test
  void reclaimsADirectoryOfLargeRows() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
    SpatePath directory = createLargeFiles(scenario);

    runSuccessfully(scenario.first, Requests.delete(directory, true));

    ClusterChecker.checkCluster(scenario.cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void reclaimsLinksToLargeInodes(int partitionCount) {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, partitionCount));
    SpatePath files = createLargeFiles(scenario);
    SpatePath links = scenario.makeDirectory(SpatePath.parse("/links"));
    assertThat(scenario.getPartition(links) == scenario.getPartition(files))
        .isEqualTo(partitionCount == 1);
    for (int index = 0; index < FILE_COUNT; index++) {
      SpatePath file = files.resolve("f" + index);
      runSuccessfully(scenario.first, Requests.link(file, links.resolve("f" + index)));
      runSuccessfully(scenario.first, Requests.delete(file, false));
    }

    runSuccessfully(scenario.first, Requests.delete(links, true));

    ClusterChecker.checkCluster(scenario.cluster);
  }

  @Test
  void endsAPageOfGarbageAtAByteLimit() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 1));
    SpatePath directory = createLargeFiles(scenario);
    for (int index = 0; index < FILE_COUNT; index++) {
      runSuccessfully(scenario.first, Requests.delete(directory.resolve("f" + index), false));
    }
    ClientRequest.Builder request = Requests.stat(SpatePath.ROOT);
    request.getCollectGarbageBuilder().setMaxTimestampMicros(Long.MAX_VALUE);

    ClientReply reply = scenario.first.runOperation(request);

    assertThat(reply.getContent().getGarbageCount()).isPositive();
    assertThat(reply.getSerializedSize()).isLessThan(2 << 20);
  }

  @Test
  void retriedStepsOfAStoreOutageFillSeveralCommits() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(3, 8));
    SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "f" + index).toList();
    names.forEach(
        name -> runSuccessfully(scenario.first, createLargeFile(SpatePath.ROOT.resolve(name))));
    scenario.cluster.getStore().startOutage(_ -> true, _ -> true, 20 * Scheduler.SECOND);

    List<Status> statuses =
        scenario.runConcurrently(
            names.stream()
                .map(
                    name ->
                        Requests.rename(
                            SpatePath.ROOT.resolve(name), directory.resolve(name), false))
                .toList());

    assertThat(statuses).containsOnly(Status.OK);
  }

  private static SpatePath createLargeFiles(Scenario scenario) {
    SpatePath directory = scenario.makeDirectory(SpatePath.parse("/files"));
    for (int index = 0; index < FILE_COUNT; index++) {
      runSuccessfully(scenario.first, createLargeFile(directory.resolve("f" + index)));
    }
    return directory;
  }

  /** The file's row has about 60 KB. */
  private static ClientRequest.Builder createLargeFile(SpatePath path) {
    ContentWriter.Builder writer = ContentWriter.newBuilder().setToken(createKey(path, -1));
    IntStream.range(0, RESERVED_KEY_COUNT)
        .forEach(index -> writer.addReservedKeys(createKey(path, index)));
    return Requests.create(path, 0644, false, options -> options.setWriter(writer));
  }

  private static ByteString createKey(SpatePath path, int index) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(16).putLong(path.hashCode()).putLong(index).array());
  }
}
