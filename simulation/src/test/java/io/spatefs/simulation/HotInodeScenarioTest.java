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
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that many directories link at once (H3, H4). All durations are in simulated time. */
class HotInodeScenarioTest {
  private static final int LINK_COUNT = 500;
  private static final int STREAM_LENGTH = 4_000;

  /**
   * This is 1,000 operations a second. One two-phase commit at a time would take five times that.
   */
  private static final Duration MAX_BURST_DURATION = Duration.ofMillis(LINK_COUNT);

  /** Below the time after which a silent instance is revoked, or an intent asks for its outcome. */
  private static final Duration MAX_LATENCY = Duration.ofMillis(100);

  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(6, 32));
  private final SpatePath tasks = scenario.makeDirectory(SpatePath.parse("/tasks"));
  private final List<SpatePath> directories = scenario.makeDirectories(tasks, "t", 100);
  private final SpatePath input = createInput("reference");
  private final List<SpatePath> links =
      IntStream.range(0, LINK_COUNT)
          .mapToObj(index -> directories.get(index % directories.size()).resolve("input" + index))
          .toList();

  @Test
  void concurrentLinksShareCommits() {
    runBurst(link -> Requests.link(input, link));

    assertThat(getLinkCount(input)).isEqualTo(LINK_COUNT + 1);
  }

  @Test
  void concurrentUnlinksShareCommits() {
    createLinks();

    runBurst(link -> Requests.delete(link, false));

    assertThat(getLinkCount(input)).isEqualTo(1);
    assertThat(runOnLinks(Requests::stat)).containsOnly(Status.NOT_FOUND);
  }

  @Test
  void concurrentReplacingRenamesShareCommits() {
    createLinks();
    runBurst(link -> createFile(getReplacement(link)));

    runBurst(link -> Requests.rename(getReplacement(link), link, true));

    assertThat(getLinkCount(input)).isEqualTo(1);
    assertThat(runOnLinks(link -> Requests.stat(getReplacement(link))))
        .containsOnly(Status.NOT_FOUND);
    assertLinksReplaced();
  }

  @Test
  void concurrentReplacingCreatesShareCommits() {
    createLinks();

    runBurst(link -> Requests.create(link, Requests.DEFAULT_FILE_MODE, true));

    assertThat(getLinkCount(input)).isEqualTo(1);
    assertLinksReplaced();
  }

  @Test
  void reclaimingLinksDoesNotDelayOtherTrees() {
    createLinks();
    SpatePath other = createInput("other");
    SpatePath otherTree = scenario.makeDirectory(SpatePath.parse("/tree"));
    runSuccessfully(
        scenario.first,
        Requests.link(other, scenario.makeDirectory(otherTree.resolve("d")).resolve("link")));

    runSuccessfully(scenario.first, Requests.delete(tasks, true));
    runSuccessfully(scenario.first, Requests.delete(otherTree, true));
    scenario.scheduler.runFor(MAX_BURST_DURATION.toNanos());

    assertThat(getLinkCount(other)).isEqualTo(1);
    assertThat(getLinkCount(input)).isEqualTo(1);
  }

  @Test
  void aFrozenInstanceDelaysOnlyItsOwnNames() {
    createLinks();
    SpatePath frozenDirectory = findDirectoryOfUninvolvedInstance();
    SimulatedProcess frozen = scenario.getOwner(frozenDirectory);
    List<SpatePath> otherLinks =
        links.stream().filter(link -> !scenario.getOwner(link.getParent()).equals(frozen)).toList();
    runSuccessfully(scenario.first, Requests.link(input, frozenDirectory.resolve("old")));
    runSuccessfully(scenario.first, Requests.stat(frozenDirectory.resolve("old")));
    Supplier<ClientReply> unlink =
        scenario.startOperation(Requests.delete(frozenDirectory.resolve("old"), false));
    scenario
        .interceptNext(envelope -> envelope.getPeer().getRequest().hasPrepare())
        .deliverMessage();
    frozen.freeze(3 * Scheduler.SECOND, SimulatedProcess.StoppedClocks.NONE);
    Supplier<ClientReply> link =
        scenario.startOperation(Requests.link(input, frozenDirectory.resolve("new")));

    for (SpatePath path : otherLinks.subList(0, 20)) {
      for (ClientRequest.Builder request :
          List.of(
              Requests.stat(path),
              Requests.delete(path, false),
              Requests.link(input, path),
              Requests.openForRead(path))) {
        assertThat(scenario.measureDuration(() -> runSuccessfully(scenario.second, request)))
            .isLessThan(MAX_LATENCY);
      }
    }

    assertThat(unlink.get().getStatus()).isEqualTo(Status.OK);
    assertThat(link.get().getStatus()).isEqualTo(Status.OK);
    assertThat(getLinkCount(input)).isEqualTo(LINK_COUNT + 2);
  }

  @Test
  void operationsThatReadChangingInodesDoNotStarve() {
    List<SpatePath> inputs =
        IntStream.range(0, 8).mapToObj(index -> createInput("r" + index)).toList();
    SpatePath directory = findDirectoryOfUninvolvedInstance();
    SpatePath existing = directory.resolve("input0");
    for (int index = 0; index < inputs.size(); index++) {
      runSuccessfully(
          scenario.first, Requests.link(inputs.get(index), directory.resolve("input" + index)));
    }
    List<Status> statuses = startLinkStream(inputs, List.of(directories.getLast()), 6_000);

    assertThat(scenario.second.runOperation(Requests.list(directory, 100)).getStatus())
        .isEqualTo(Status.OK);
    assertThat(
            scenario.runConcurrently(
                inputs.stream().map(file -> Requests.link(file, existing)).toList()))
        .containsOnly(Status.ALREADY_EXISTS);
    assertThat(
            scenario.runConcurrently(
                inputs.stream().map(file -> Requests.rename(file, existing, false)).toList()))
        .containsOnly(Status.ALREADY_EXISTS);
    runSuccessfully(scenario.second, Requests.rename(existing, tasks.resolve("moved"), false));

    assertStreamRunningAndAwaitSuccess(statuses);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFailingRenameFromAStickyDirectoryDoesNotStarve(boolean localInode) {
    var alice =
        scenario.cluster.addClient(
            new Principal("alice", List.of(), false, false), ClientMode.DIRECT);
    SpatePath sticky = localInode ? input.getParent() : findDirectoryOfUninvolvedInstance();
    SpatePath source = sticky.resolve("link");
    SpatePath existing = scenario.makeDirectoryOnOtherInstance(sticky).resolve("existing");
    for (ClientRequest.Builder request :
        List.of(
            Requests.setAttributes(input, update -> update.setOwner("alice")),
            Requests.setAttributes(sticky, update -> update.setMode(01777)),
            Requests.setAttributes(existing.getParent(), update -> update.setMode(0777)),
            Requests.link(input, source),
            createFile(existing))) {
      runSuccessfully(scenario.first, request);
    }
    Supplier<Status> rename =
        () -> alice.runOperation(Requests.rename(source, existing, false)).getStatus();
    // The connection and the cold paths would take a third of the bound, without any contention.
    assertThat(rename.get()).isEqualTo(Status.ALREADY_EXISTS);
    List<Status> statuses = startLinkStream(List.of(input), directories, 20_000);

    assertThat(rename.get()).isEqualTo(Status.ALREADY_EXISTS);

    // A second hold of the inode, after a first one that was too short, exceeds this.
    assertThat(statuses).hasSizeLessThan(1_550);
    assertStreamRunningAndAwaitSuccess(statuses);
  }

  /** Returns the list that collects the statuses of the links. */
  private List<Status> startLinkStream(
      List<SpatePath> inputs, List<SpatePath> parents, int linksPerSecond) {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < STREAM_LENGTH; index++) {
      ClientRequest.Builder request =
          Requests.link(
              inputs.get(index % inputs.size()),
              parents.get(index % parents.size()).resolve("s" + index));
      scenario.scheduler.schedule(
          index * Scheduler.SECOND / linksPerSecond,
          () -> scenario.first.startOperation(request, reply -> statuses.add(reply.getStatus())));
    }
    scenario.waitUntil(() -> statuses.size() > 100);
    return statuses;
  }

  private void assertStreamRunningAndAwaitSuccess(List<Status> statuses) {
    assertThat(statuses).hasSizeLessThan(STREAM_LENGTH / 2);
    scenario.waitUntil(() -> statuses.size() == STREAM_LENGTH);
    assertThat(statuses).containsOnly(Status.OK);
  }

  private SpatePath findDirectoryOfUninvolvedInstance() {
    List<SimulatedProcess> involved =
        Stream.of(SpatePath.ROOT, tasks, input.getParent()).map(scenario::getOwner).toList();
    return directories.stream()
        .filter(directory -> !involved.contains(scenario.getOwner(directory)))
        .findFirst()
        .orElseThrow();
  }

  private SpatePath createInput(String directoryName) {
    SpatePath file = scenario.makeDirectory(SpatePath.ROOT.resolve(directoryName)).resolve("file");
    runSuccessfully(scenario.first, createFile(file));
    return file;
  }

  private SpatePath getReplacement(SpatePath link) {
    return tasks.resolve("replacement" + links.indexOf(link));
  }

  private void createLinks() {
    links.forEach(link -> runSuccessfully(scenario.first, Requests.link(input, link)));
  }

  private void assertLinksReplaced() {
    long inputId = runSuccessfully(scenario.first, Requests.stat(input)).getId();
    assertThat(links)
        .noneMatch(link -> runSuccessfully(scenario.first, Requests.stat(link)).getId() == inputId);
  }

  private int getLinkCount(SpatePath file) {
    return runSuccessfully(scenario.second, Requests.stat(file)).getLinkCount();
  }

  private List<Status> runOnLinks(Function<SpatePath, ClientRequest.Builder> requestFactory) {
    return scenario.runConcurrently(links.stream().map(requestFactory).toList());
  }

  private void runBurst(Function<SpatePath, ClientRequest.Builder> requestFactory) {
    assertThat(
            scenario.measureDuration(
                () -> assertThat(runOnLinks(requestFactory)).containsOnly(Status.OK)))
        .isLessThan(MAX_BURST_DURATION);
  }
}
