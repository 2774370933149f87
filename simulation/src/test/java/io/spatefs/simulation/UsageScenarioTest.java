package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.UsageRange;
import io.spatefs.protocol.wire.UsageReply;
import io.spatefs.protocol.wire.UsageTotals;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts in which the namenodes sum a tree cover each entry once. */
class UsageScenarioTest {
  private static final SpatePath TOP = SpatePath.parse("/top");
  private static final int DIRECTORY_COUNT = 700;
  private static final int FILE_COUNT = 1_200;
  private static final int FILE_BYTES = 3;

  private final List<UsageTotals> parts = new ArrayList<>();
  private final List<SpatePath> deniedPaths = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void sumsWideLargeAndDeepDirectories(int splitRate) {
    Scenario scenario =
        new Scenario(
            ClusterOptions.createDefault(3, 16).withSetting(Setting.SPLIT_RATE, splitRate));
    List<SpatePath> directories =
        scenario.makeDirectories(scenario.makeDirectory(TOP), "d", DIRECTORY_COUNT);
    // This name sorts last, so its scans share their rounds with others and are short.
    SpatePath large = TOP.resolve("d99");
    assertThat(
            scenario.runConcurrently(
                IntStream.range(0, FILE_COUNT)
                    .mapToObj(index -> createSizedFile(large.resolve("f" + index)))
                    .toList()))
        .containsOnly(Status.OK);
    for (int depth = 1; depth <= 20; depth++) {
      scenario.makeDirectory(SpatePath.parse("/top/d0" + "/deep".repeat(depth)));
    }
    runSuccessfully(
        scenario.first, Requests.link(large.resolve("f0"), directories.getFirst().resolve("link")));

    sumTree(scenario.first, TOP, UsageRange.getDefaultInstance());

    assertThat(Fragments.isSplit(scenario.findStoredEntry(TOP).orElseThrow()))
        .isEqualTo(splitRate != 0);
    assertThat(parts).hasSizeBetween(2, 60);
    assertThat(parts.stream().mapToLong(UsageTotals::getEntryCount).sum())
        .isEqualTo(DIRECTORY_COUNT + 20 + FILE_COUNT - 1);
    assertThat(parts.stream().mapToLong(UsageTotals::getByteCount).sum())
        .isEqualTo(FILE_BYTES * (FILE_COUNT - 1));
    assertThat(
            parts.stream()
                .flatMap(part -> part.getLinkedFileSizesMap().entrySet().stream())
                .distinct()
                .map(Map.Entry::getValue))
        .containsExactly((long) FILE_BYTES);
  }

  @Test
  void omitsWhatTheUserCannotList() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(2, 8));
    SpatePath unreadable = scenario.makeDirectory(TOP).resolve("unreadable");
    SpatePath unreachable = TOP.resolve("unsearchable").resolve("unreachable");
    runSuccessfully(scenario.first, Requests.mkdir(unreadable, 0711));
    runSuccessfully(scenario.first, Requests.mkdir(unreachable.getParent(), 0744));
    runSuccessfully(scenario.first, Requests.mkdir(unreachable, 0755));
    for (SpatePath directory : List.of(TOP, unreadable, unreachable)) {
      runSuccessfully(scenario.first, createSizedFile(directory.resolve("file")));
    }

    sumTree(
        scenario.cluster.addClient(
            new Principal("alice", List.of(), false, false), ClientMode.DIRECT),
        TOP,
        UsageRange.getDefaultInstance());

    assertThat(deniedPaths).containsExactlyInAnyOrder(unreadable, unreachable);
    assertThat(parts.stream().mapToLong(UsageTotals::getByteCount).sum()).isEqualTo(FILE_BYTES);
  }

  private static ClientRequest.Builder createSizedFile(SpatePath path) {
    ClientRequest.Builder request = Scenario.createFile(path);
    request.getCreateBuilder().setSize(FILE_BYTES);
    return request;
  }

  private void sumTree(SimulatedClient client, SpatePath directory, UsageRange range) {
    ClientReply reply = client.runOperation(Requests.stat(directory).setSumUsage(range));
    if (reply.getStatus() == Status.PERMISSION_DENIED) {
      deniedPaths.add(directory);
      return;
    }
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    parts.add(reply.getUsage().getTotals());
    for (UsageReply.Remainder remainder : reply.getUsage().getRemaindersList()) {
      SpatePath path = directory;
      for (ByteString name : remainder.getNamesList()) {
        path = path.resolve(name.toStringUtf8());
      }
      sumTree(client, path, remainder.getRange());
    }
  }
}
