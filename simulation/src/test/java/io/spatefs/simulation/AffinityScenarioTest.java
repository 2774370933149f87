package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the commits, peer requests and redirects that the placement of directories causes. */
class AffinityScenarioTest {
  private static final int TASK_COUNT = 40;

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 256));
  private final SpatePath work = scenario.makeDirectory(SpatePath.parse("/work"));

  @AfterEach
  void checkCluster() {
    ClusterChecker.checkCluster(scenario.cluster);
  }

  /** Runs {@code mkdir -p} on the first client, and returns the number of its commits. */
  private int makeDirectories(SpatePath path) {
    int commitCount = 0;
    for (int missingDepth = 1; missingDepth != 0; commitCount++) {
      ClientReply reply =
          scenario.first.runOperation(Requests.mkdirs(path, 0755, missingDepth - 1));
      assertThat(reply.getStatus()).isEqualTo(Status.OK);
      missingDepth = reply.getMissingDepth();
    }
    return commitCount;
  }

  private int countMessages(Predicate<Envelope> condition, Runnable action) {
    return (int) scenario.recordMessages(action).stream().filter(condition).count();
  }

  private int countRedirects(Runnable action) {
    return countMessages(
        envelope -> envelope.getClientReply().getStatus() == Status.REDIRECT, action);
  }

  private static List<SpatePath> listOutputs(SpatePath parent) {
    return IntStream.range(0, TASK_COUNT)
        .mapToObj(index -> parent.resolve("task" + index + "/attempt/out"))
        .toList();
  }

  private static void listDirectories(SimulatedClient client, List<SpatePath> directories) {
    directories.forEach(directory -> runSuccessfully(client, Requests.list(directory, 100)));
  }

  @Test
  void createsTwentyLevelsInTwoCommits() {
    SpatePath leaf = work.resolve("level/".repeat(20));
    assertThat(makeDirectories(leaf)).isEqualTo(2);
    assertThat(scenario.getPartition(leaf)).isEqualTo(scenario.getPartition(leaf.getPrefix(2)));
  }

  @Test
  void ownerOfAMountsNewGroupPrefetchesItsPath() {
    SpatePath group = scenario.findPathOnOtherInstance(SpatePath.ROOT);
    runSuccessfully(scenario.second, Requests.mkdir(group, 0755).setWithHandle(true));
    scenario.scheduler.runFor(20 * Scheduler.MILLISECOND);
    Runnable create = () -> runSuccessfully(scenario.second, createFile(group.resolve("file")));
    assertThat(countMessages(envelope -> envelope.getPeer().hasRequest(), create)).isZero();
  }

  @Test
  void doesNotRepeatMkdirsWhoseReplyWasLost() {
    SpatePath leaf = work.resolve("task/a/b");
    makeDirectories(leaf.getPrefix(2));
    Supplier<ClientReply> reply = scenario.startOperation(Requests.mkdirs(leaf, 0755, 2));
    scenario.interceptNext(envelope -> envelope.getClientReply().getStatus() == Status.OK);
    runSuccessfully(scenario.second, Requests.delete(leaf.getParent(), true));
    assertThat(reply.get().getStatus()).isEqualTo(Status.OK);
    assertThat(scenario.getStatStatus(leaf.getParent())).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void renamesAndDeletesInsideATaskWithoutPeers() {
    listOutputs(work).forEach(this::makeDirectories);
    Runnable tasks =
        () -> {
          for (SpatePath output : listOutputs(work)) {
            SpatePath moved = output.getPrefix(2).resolve("moved");
            runSuccessfully(scenario.first, createFile(output.resolve("file")));
            runSuccessfully(scenario.first, Requests.rename(output, moved, false));
            runSuccessfully(scenario.first, Requests.delete(moved, true));
          }
          scenario.scheduler.runFor(Scheduler.SECOND);
        };
    assertThat(countMessages(envelope -> envelope.getPeer().hasRequest(), tasks)).isZero();
  }

  @Test
  void movesATreeIntoANewerDirectoryOfItsTaskWithoutPeers() {
    SpatePath task = work.resolve("task");
    makeDirectories(task.resolve("older/out"));
    makeDirectories(task.resolve("newer/results"));
    ClientRequest.Builder move =
        Requests.rename(task.resolve("older"), task.resolve("newer/results/moved"), false);
    assertThat(
            countMessages(
                envelope -> envelope.getPeer().hasRequest(),
                () -> runSuccessfully(scenario.first, move)))
        .isZero();
  }

  @Test
  void publishesTreesWithoutAskingTheOwnersOfAncestors() {
    SpatePath results = scenario.makeDirectory(SpatePath.parse("/results"));
    listOutputs(work).forEach(this::makeDirectories);
    Runnable publications =
        () -> {
          for (SpatePath output : listOutputs(work)) {
            SpatePath published = results.resolve(output.getPrefix(2).getName());
            runSuccessfully(scenario.first, Requests.rename(output.getParent(), published, false));
          }
        };
    Predicate<PartitionRequest> concernsAncestor =
        request -> request.hasConfirmDirectory() || request.hasReduceRanks();

    assertThat(
            countMessages(
                envelope -> concernsAncestor.test(envelope.getPeer().getRequest()), publications))
        .isZero();
  }

  @ParameterizedTest
  @EnumSource(ClientMode.class)
  void redirectsAReaderOfManyTasksOnce(ClientMode mode) {
    listOutputs(work).forEach(this::makeDirectories);
    SimulatedClient reader = scenario.cluster.addClient(Principal.SERVER, mode);
    assertThat(countRedirects(() -> listDirectories(reader, listOutputs(work)))).isEqualTo(1);
  }

  @Test
  void keepsRoutesAndCopiesBelowARenamedDirectory() {
    SpatePath renamed = SpatePath.parse("/renamed");
    listOutputs(work).forEach(this::makeDirectories);
    runSuccessfully(scenario.first, Requests.rename(work, renamed, false));
    int messageCount =
        countMessages(
            envelope ->
                envelope.getPeer().hasRequest()
                    || envelope.getClientReply().getStatus() == Status.REDIRECT,
            () -> listDirectories(scenario.second, listOutputs(renamed)));
    assertThat(messageCount).isLessThan(TASK_COUNT / 2);

    SpatePath added = renamed.resolve("added/attempt");
    makeDirectories(added);
    assertThat(countRedirects(() -> listDirectories(scenario.second, List.of(added)))).isZero();
  }

  /** A mount looks up each name on a path, and a recursive listing lists each ancestor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spreadsALargeTreeAndNeverRedirectsATraversal(boolean looksUpNames) {
    List<SpatePath> directories = new ArrayList<>(List.of(work));
    for (int index = 0; index < 155; index++) {
      directories.add(directories.get(index / 5).resolve("package" + index));
      makeDirectories(directories.getLast());
    }
    Map<Integer, Long> groupSizes =
        directories.stream()
            .collect(Collectors.groupingBy(scenario::getPartition, Collectors.counting()));
    assertThat(groupSizes.values()).allMatch(size -> size < directories.size() / 5);

    Runnable traversal =
        () -> {
          for (SpatePath directory : directories) {
            runSuccessfully(
                scenario.second,
                looksUpNames ? Requests.stat(directory) : Requests.list(directory, 100));
          }
        };
    assertThat(countRedirects(traversal)).isZero();
  }
}
