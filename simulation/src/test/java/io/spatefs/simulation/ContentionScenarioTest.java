package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.Requests;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.check.StoredNamespace;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames and listings finish while other operations keep contending for their entries. */
class ContentionScenarioTest {
  private static final int FILE_COUNT = 20;

  private final Scenario scenario =
      new Scenario(ClusterOptions.createDefault(4, 16).withSetting(Setting.SPLIT_RATE, 25));
  private final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
  private boolean loopsStopped;

  @Test
  void renameOverAHardLinkDoesNotDeadlockWithListings() {
    SpatePath cached = SpatePath.parse("/cached");
    SpatePath result = directory.resolve("result");
    SpatePath temporary = directory.resolve("temporary");
    runSuccessfully(scenario.first, createFile(cached));
    runSuccessfully(scenario.first, createFile(temporary));
    runSuccessfully(scenario.first, Requests.link(cached, result));
    startLoops(8, _ -> Requests.list(directory, 10));

    assertThat(measureRename(temporary, result)).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void listingsAndRenamesOfASplitDirectoryBothProgress() {
    splitDirectory();
    AtomicInteger listingCount = startLoops(32, index -> Requests.list(directory, 200 + index));

    for (int index = 0; index < FILE_COUNT; index++) {
      assertThat(measureRename(directory.resolve("f" + index), directory.resolve("g" + index)))
          .isLessThan(Duration.ofMillis(500));
    }
    assertThat(listingCount).hasValueGreaterThan(FILE_COUNT);
  }

  @Test
  void concurrentListingsOfOnePageShareTheirFragmentReads() {
    splitDirectory();
    AtomicInteger readCount = new AtomicInteger();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> {
              readCount.addAndGet(envelope.getPeer().getRequest().hasReadFragment() ? 1 : 0);
              return false;
            });

    assertThat(
            scenario.runConcurrently(
                IntStream.range(0, 2_000).mapToObj(_ -> Requests.list(directory, 10)).toList()))
        .containsOnly(Status.OK);
    assertThat(readCount).hasValueLessThan(2_000);
  }

  @Test
  void boundsTheFragmentReadsOfListingsOfDifferentPages() {
    splitDirectory();
    List<Scenario.Intercepted> reads = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                envelope.getPeer().getRequest().hasReadFragment()
                    && reads.add(new Scenario.Intercepted(sender, envelope)));

    var outcomes =
        IntStream.range(1, 200)
            .mapToObj(limit -> scenario.startOperation(Requests.list(directory, limit)))
            .toList();
    scenario.scheduler.runFor(Scheduler.SECOND / 4);

    assertThat(reads.size()).isBetween(1, 300);
    scenario.cluster.getNetwork().setInterceptor((_, _) -> false);
    reads.forEach(Scenario.Intercepted::deliverMessage);
    assertThat(outcomes).allMatch(outcome -> outcome.get().getStatus() == Status.OK);
  }

  @Test
  void listingDoesNotShareAPageFromBeforeItsArrival() {
    splitDirectory();
    List<Scenario.Intercepted> validations = new ArrayList<>();
    var earlier = scenario.startOperation(Requests.list(directory, 1));
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (sender, envelope) ->
                validations.isEmpty()
                    && envelope.getPeer().getRequest().hasValidateFragment()
                    && validations.add(new Scenario.Intercepted(sender, envelope)));
    scenario.waitUntil(() -> !validations.isEmpty());
    runSuccessfully(scenario.second, createFile(directory.resolve("a")));

    var later =
        IntStream.range(0, 32)
            .mapToObj(_ -> scenario.startOperation(Requests.list(directory, 1)))
            .toList();
    scenario.scheduler.runFor(20 * Scheduler.MILLISECOND);
    validations.getFirst().deliverMessage();

    assertThat(getFirstName(earlier.get())).isEqualTo("f0");
    assertThat(later).allMatch(outcome -> getFirstName(outcome.get()).equals("a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageOfASplitDirectoryHasAttributesByTheModeOfItsOwnInstant(boolean searchable) {
    splitDirectory();
    var alice =
        scenario.cluster.addClient(
            new Principal("alice", List.of(), false, false), ClientMode.DIRECT);
    runSuccessfully(
        scenario.second,
        Requests.setAttributes(directory, update -> update.setMode(searchable ? 0755 : 0744)));
    List<ClientReply> replies = new ArrayList<>();
    alice.startOperation(Requests.list(directory, 1), replies::add);
    Scenario.Intercepted validation =
        scenario.interceptNext(envelope -> envelope.getPeer().getRequest().hasValidateFragment());
    runSuccessfully(scenario.second, createFile(directory.resolve("a")));
    runSuccessfully(
        scenario.second,
        Requests.setAttributes(directory, update -> update.setMode(searchable ? 0744 : 0755)));

    validation.deliverMessage();
    scenario.waitUntil(() -> !replies.isEmpty());

    // The page precedes the create, and so the chmod.
    assertThat(getFirstName(replies.getFirst())).isEqualTo("f0");
    ListingPage page = Messages.parse(ListingPage.parser(), replies.getFirst().getPage());
    assertThat(Messages.parse(Attributes.parser(), page.getAttributes(0)).getOwner().isEmpty())
        .isNotEqualTo(searchable);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rmdir", "touch"})
  void renameToATakenNameFailsWhileAnAncestorKeepsBeingInvalidated(String command) {
    List<SpatePath> parents = scenario.makeDirectories(directory, "d", 6);
    parents.forEach(parent -> runSuccessfully(scenario.first, createFile(parent.resolve("f"))));
    startLoops(
        64,
        _ ->
            command.equals("rmdir")
                ? Requests.delete(directory, false)
                : Requests.setAttributes(directory, changes -> changes.setMtimeNow(true)));

    for (int index = 1; index < parents.size(); index++) {
      ClientRequest.Builder rename =
          Requests.rename(
              parents.get(index - 1).resolve("f"), parents.get(index).resolve("f"), false);
      assertThat(
              scenario.measureDuration(
                  () ->
                      assertThat(scenario.startOperation(rename).get().getStatus())
                          .isEqualTo(Status.ALREADY_EXISTS)))
          .isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void timeOfASplitDirectoryIsNotOlderThanItsMode() {
    splitDirectory();
    var outcome = scenario.startOperation(Requests.getChildChangeTime(directory));
    scenario
        .interceptNext(envelope -> envelope.getPeer().getRequest().hasReadChildChangeTime())
        .deliverMessage();
    var fragmentReply = scenario.interceptNext(envelope -> envelope.getPeer().hasReply());
    scenario.scheduler.runFor(20 * Scheduler.MILLISECOND);
    Attributes created = runSuccessfully(scenario.second, createFile(directory.resolve("new")));
    runSuccessfully(
        scenario.second, Requests.setAttributes(directory, changes -> changes.setMode(0555)));
    fragmentReply.deliverMessage();

    Attributes attributes = DirectoryTimes.decode(outcome.get());
    assertThat(attributes.getMtimeMicros() == created.getCtimeMicros())
        .isEqualTo(attributes.getMode() == 0555);
  }

  @Test
  void readsASplitDirectoryWhileItsAttributesKeepChanging() {
    splitDirectory();
    startLoops(64, _ -> Requests.setAttributes(directory, changes -> changes.setMode(0755)));

    for (ClientRequest.Builder read :
        List.of(Requests.getChildChangeTime(directory), Requests.list(directory, 10))) {
      assertThat(
              scenario.measureDuration(
                  () ->
                      assertThat(scenario.startOperation(read).get().getStatus())
                          .isEqualTo(Status.OK)))
          .as("%s", read.getOperationCase())
          .isLessThan(Duration.ofSeconds(2));
    }
  }

  @Test
  void listingReturnsAShorterPageIfItCannotGetAllInodesAtOnce() {
    splitDirectory();
    SpatePath file = SpatePath.parse("/file");
    long fileId = runSuccessfully(scenario.first, createFile(file)).getId();
    runSuccessfully(scenario.first, Requests.link(file, directory.resolve("link")));
    ByteString inodeName = ByteString.copyFrom(HardLinks.getInodeName(fileId));
    scenario
        .cluster
        .getNetwork()
        .setInterceptor(
            (_, envelope) -> envelope.getPeer().getRequest().getName().equals(inodeName));
    ClientRequest.Builder request =
        Requests.list(directory, 1_000).setPartition(scenario.getPartition(directory));
    String address =
        scenario.cluster.getPlatform().getInstances().stream()
            .filter(instance -> instance.process().equals(scenario.getOwner(directory)))
            .findAny()
            .orElseThrow()
            .address();

    ClientReply reply =
        scenario
            .callServer(address, Principal.SERVER, Envelope.newBuilder().setClientRequest(request))
            .getClientReply();

    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(getFirstName(reply)).isEqualTo("f0");
    assertThat(Messages.parse(ListingPage.parser(), reply.getPage()).getHasMore()).isTrue();
  }

  @Test
  void concurrentRemovalsOfADirectoryThatIsNotEmptyFailTogether() {
    runSuccessfully(scenario.first, createFile(directory.resolve("f")));
    List<ClientRequest.Builder> removals =
        IntStream.range(0, 1_000).mapToObj(_ -> Requests.delete(directory, false)).toList();

    Duration duration =
        scenario.measureDuration(
            () -> assertThat(scenario.runConcurrently(removals)).containsOnly(Status.NOT_EMPTY));

    assertThat(duration).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void lockWakesItsWritersAfterARaceOfDirectoryRenames() {
    SpatePath job = SpatePath.parse("/job");
    runSuccessfully(scenario.first, Requests.mkdir(job, 0755));
    runSuccessfully(scenario.first, Requests.mkdir(job.resolve("done"), 0755));
    SpatePath source = scenario.makeDirectoryOnOtherInstance(job);
    SpatePath destination = scenario.makeDirectoryOnOtherInstance(job.resolve("done"));
    SpatePath taken = scenario.makeDirectory(directory.resolve("taken"));
    runSuccessfully(scenario.first, createFile(destination.resolve("file")));
    List<ClientRequest.Builder> renames =
        List.of(
            Requests.rename(source, taken, false),
            Requests.rename(destination, taken, false),
            Requests.rename(source, destination, true));
    startLoops(renames.size(), index -> renames.get(index).clone());
    scenario.scheduler.runFor(5 * Scheduler.SECOND);
    loopsStopped = true;
    scenario.scheduler.runFor(10 * Scheduler.SECOND);

    Duration duration =
        scenario.measureDuration(
            () ->
                assertThat(
                        scenario.runConcurrently(
                            List.of(renames.getFirst().clone(), renames.getFirst().clone())))
                    .containsOnly(Status.ALREADY_EXISTS));

    assertThat(duration).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void renameBetweenNamesOfOneFileReturnsTheCountOfItsOwnInstant() {
    SpatePath source = SpatePath.parse("/source");
    SpatePath destination = directory.resolve("destination");
    runSuccessfully(scenario.first, createFile(source));
    runSuccessfully(scenario.first, Requests.link(source, destination));
    var outcome = scenario.startOperation(Requests.rename(source, destination, true));
    var stepReply =
        scenario.interceptNext(
            envelope -> envelope.getPeer().getReply().getStatus() == Status.SAME_FILE);

    runSuccessfully(scenario.second, Requests.create(destination, 0644, true));
    stepReply.deliverMessage();

    assertThat(outcome.get().getStatus()).isEqualTo(Status.OK);
    ClusterChecker.checkCluster(scenario.cluster);
  }

  private void splitDirectory() {
    assertThat(
            scenario.runConcurrently(
                IntStream.range(0, 100)
                    .mapToObj(index -> createFile(directory.resolve("f" + index)))
                    .toList()))
        .containsOnly(Status.OK);
    scenario.scheduler.runFor(Scheduler.SECOND);
    assertThat(
            new StoredNamespace(scenario.cluster.getStore().getContents(), 16)
                .getSplitDirectoryCount())
        .isEqualTo(1);
  }

  private Duration measureRename(SpatePath source, SpatePath destination) {
    return scenario.measureDuration(
        () ->
            assertThat(
                    scenario
                        .startOperation(Requests.rename(source, destination, true))
                        .get()
                        .getStatus())
                .isEqualTo(Status.OK));
  }

  private static String getFirstName(ClientReply listing) {
    return Messages.parse(ListingPage.parser(), listing.getPage()).getNames(0).toStringUtf8();
  }

  /** Starts closed loops, a millisecond apart. Returns the count of their replies. */
  private AtomicInteger startLoops(int loopCount, IntFunction<ClientRequest.Builder> requests) {
    AtomicInteger replyCount = new AtomicInteger();
    for (int index = 0; index < loopCount; index++) {
      repeatRequest(index, requests, replyCount);
      scenario.scheduler.runFor(Scheduler.MILLISECOND);
    }
    return replyCount;
  }

  private void repeatRequest(
      int loopIndex, IntFunction<ClientRequest.Builder> requests, AtomicInteger replyCount) {
    scenario.second.startOperation(
        requests.apply(loopIndex),
        _ -> {
          replyCount.incrementAndGet();
          if (!loopsStopped) {
            repeatRequest(loopIndex, requests, replyCount);
          }
        });
  }
}
