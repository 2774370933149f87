package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static io.spatefs.simulation.runtime.Scheduler.MILLISECOND;
import static io.spatefs.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.Requests;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.CacheStatistics;
import io.spatefs.client.cache.Export;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.OpenForReadRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.ClusterOptions;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests a client's cache saves, and for whom. */
class ClientCacheScenarioTest {
  private final Scenario scenario = new Scenario(ClusterOptions.createDefault(4, 16));
  private final SpatePath directory = scenario.makeDirectoryOnOtherInstance(SpatePath.ROOT);
  private final SpatePath file = directory.resolve("file");
  private final ScenarioMount mount = ScenarioMount.addMount(scenario);

  @Test
  void listingAnswersForAllNamesButTheChangedOne() {
    createFiles(directory, 3);
    mount.loadCache(Requests.list(directory, 10));

    runSuccessfully(scenario.first, createFile(file));

    assertThat(mount.requireHit(Requests.stat(directory.resolve("f1"))).getStatus())
        .isEqualTo(Status.OK);
    assertThat(mount.requireHit(Requests.stat(directory.resolve("z"))).getStatus())
        .isEqualTo(Status.NOT_FOUND);
    assertThat(mount.cache().find(Requests.stat(file))).isNull();
    assertThat(mount.cache().find(Requests.list(directory, 10))).isNull();
  }

  @Test
  void ownMutationsUpdateTheCacheWithoutInvalidations() {
    mount.loadCache(Requests.list(directory, 10));
    SpatePath renamed = directory.resolve("renamed");

    runSuccessfully(mount.client(), createFile(file));
    Attributes moved = runSuccessfully(mount.client(), Requests.rename(file, renamed, false));

    assertThat(mount.requireHit(Requests.stat(file)).getStatus()).isEqualTo(Status.NOT_FOUND);
    assertThat(mount.requireHit(Requests.stat(renamed)).getAttributes())
        .isEqualTo(moved.toByteString());
    assertThat(mount.requireHit(Requests.list(directory, 10)).getPage())
        .isEqualTo(scenario.first.runOperation(Requests.list(directory, 10)).getPage());
    assertCachedTimeIsExact();
    assertThat(mount.cache().getStatistics().invalidationCount()).isZero();
  }

  @Test
  void timeOfUnchangedImportedDirectoryFollowsItsMtime() {
    Scenario imported =
        new Scenario(
            ClusterOptions.createDefault(4, 16),
            cluster -> ImportedDirectory.storeFiles(cluster, 1, false));
    ScenarioMount reader = ScenarioMount.addMount(imported);
    for (String path : List.of("/a", "/b", "/b/a")) {
      SpatePath changed = SpatePath.parse(path);
      for (long micros : List.of(Long.MAX_VALUE / 2_000, 7L)) {
        runSuccessfully(
            imported.first,
            Requests.setAttributes(changed, change -> change.setMtimeMicros(micros)));
        reader.loadCache(Requests.stat(changed));
        reader.loadCache(Requests.getChildChangeTime(changed));

        assertThat(reader.requireHit(Requests.getChildChangeTime(changed)).getChildChangeMicros())
            .isEqualTo(micros);
      }
    }
  }

  @Test
  void leavesWhatItCannotDecideToANamenode() {
    ActingUser alice = ActingUser.newBuilder().setUser("alice").build();
    Attributes created = runSuccessfully(scenario.first, createFile(file));
    runSuccessfully(
        scenario.first, Requests.setAttributes(directory, change -> change.setMode(0744)));
    mount.loadCache(Requests.list(directory, 10));
    mount.loadCache(Requests.openForRead(file).setExpectedId(created.getId()));

    assertThat(
            List.of(
                Requests.list(directory, 10).setActingUser(alice),
                Requests.stat(file).addLockSessionIds(1),
                Requests.stat(file).setExpectedParentId(created.getId()),
                Requests.stat(file).setWithHandle(true),
                Requests.openForRead(file).setExpectedId(created.getId() + 1),
                Requests.openForRead(file)
                    .setOpenForRead(OpenForReadRequest.newBuilder().setWithXattrs(true))))
        .allSatisfy(request -> assertThat(mount.cache().find(request)).isNull());
  }

  @Test
  void statHasOnlyTheRightsOfItsOwnHandle() {
    Attributes created = runSuccessfully(scenario.first, createFile(file));
    ClientRequest.Builder open = Requests.openForRead(file).setWithHandle(true);
    ClientRequest.Builder stat = Requests.stat(file).setWithHandle(true);
    mount.loadCache(stat);
    mount.loadCache(open);
    EntryHandle readHandle = mount.requireHit(open).getHandle();

    assertThat(readHandle.getRights()).isEqualTo(EntryHandle.Rights.READ);
    assertThat(mount.requireHit(stat).getHandle().getRights()).isEqualTo(EntryHandle.Rights.NONE);
    stat.setExpectedId(created.getId()).addHandles(readHandle);
    assertThat(mount.client().runOperation(stat).getHandle().getRights())
        .isEqualTo(EntryHandle.Rights.READ);
  }

  @Test
  void refusesExportsWhileTheLoopIsBehind() {
    mount.loadCache(Requests.stat(file));
    CacheAnswer answer = mount.cache().find(Requests.stat(file));

    IntStream.range(0, 40_000).forEach(_ -> answer.export().close());

    assertThat(answer.export().getTimeoutNanos()).isZero();
    scenario.scheduler.runFor(30 * MILLISECOND);
    assertThat(answer.export().getTimeoutNanos()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void directoryIsNotSplitForASoleMount(int mountCount) {
    Scenario busy =
        new Scenario(ClusterOptions.createDefault(2, 4).withSetting(Setting.SPLIT_RATE, 25));
    SpatePath shared = busy.makeDirectory(SpatePath.parse("/shared"));
    List<ScenarioMount> writers =
        Stream.generate(() -> ScenarioMount.addMount(busy)).limit(mountCount).toList();

    for (int index = 0; index < 400; index++) {
      runSuccessfully(
          writers.get(index % mountCount).client(), createFile(shared.resolve("f" + index)));
    }

    assertThat(Fragments.isSplit(busy.findStoredEntry(shared).orElseThrow()))
        .isEqualTo(mountCount > 1);
  }

  @Test
  void answersEachActingUserByItsOwnPermissions() {
    ActingUser alice = ActingUser.newBuilder().setUser("alice").build();
    runSuccessfully(scenario.first, Requests.create(file, 0600, false));
    mount.loadCache(Requests.openForRead(file));

    assertThat(mount.cache().find(Requests.openForRead(file).setActingUser(alice))).isNull();
    mount.loadCache(Requests.openForRead(file).setActingUser(alice));
    assertThat(
            mount
                .requireHit(Requests.openForRead(file).setActingUser(alice))
                .getContent()
                .getReadable())
        .isFalse();
    assertThat(mount.requireHit(Requests.openForRead(file)).getContent().getReadable()).isTrue();

    runSuccessfully(
        scenario.first, Requests.setAttributes(directory, change -> change.setMode(0700)));
    mount.loadCache(Requests.list(directory, 10));

    mount.requireHit(Requests.stat(file));
    assertThat(mount.cache().find(Requests.stat(file).setActingUser(alice))).isNull();
    assertThat(mount.cache().find(Requests.openForRead(file).setActingUser(alice))).isNull();
    assertThat(mount.cache().find(Requests.list(directory, 10).setActingUser(alice))).isNull();
  }

  @Test
  void answersNoActingUserThatTheTokenDoesNotCover() {
    ScenarioMount privateMount =
        ScenarioMount.addMount(scenario, new Principal("bob", List.of(), false, false), 1 << 20);
    privateMount.loadCache(Requests.stat(directory));

    assertThat(
            privateMount
                .cache()
                .find(
                    Requests.stat(directory)
                        .setActingUser(ActingUser.newBuilder().setUser("alice"))))
        .isNull();
  }

  @Test
  void idleCacheSendsNothingAndResumesInOneRoundTrip() {
    SpatePath deepFile = scenario.makeDirectoryOnOtherInstance(directory).resolve("absent");
    mount.loadCache(Requests.stat(deepFile));
    scenario.scheduler.runFor(10 * MILLISECOND);
    CacheStatistics warm = mount.cache().getStatistics();

    scenario.scheduler.runFor(3 * SECOND);

    assertThat(mount.cache().getStatistics()).isEqualTo(warm);
    assertThat(mount.cache().find(Requests.stat(deepFile))).isNull();
    assertThat(mount.getStatStatus(deepFile)).isEqualTo(Status.NOT_FOUND);
    mount.requireHit(Requests.stat(deepFile));
    assertThat(mount.cache().getStatistics().requestCount()).isEqualTo(warm.requestCount());
  }

  @Test
  void ownMutationCausesNoInvalidationWhileAnAncestorIsNotCached() {
    mount.loadCache(Requests.list(directory, 10));
    runSuccessfully(mount.client(), createFile(directory.resolve("first")));
    runSuccessfully(
        scenario.first, Requests.setAttributes(SpatePath.ROOT, change -> change.setMode(0775)));
    long invalidationCount = mount.cache().getStatistics().invalidationCount();

    runSuccessfully(mount.client(), createFile(file));

    assertThat(mount.cache().getStatistics().invalidationCount()).isEqualTo(invalidationCount);
  }

  @Test
  void fetchesTheAncestorsInOnePartitionOneAtATimeAndPausesAfterEach() {
    List<SpatePath> children =
        scenario.makeDirectories(directory, "child", 60).stream()
            .filter(child -> scenario.getOwner(child) != scenario.getOwner(directory))
            .toList();
    assertThat(children).hasSizeGreaterThan(10);
    mount.loadCache(Requests.stat(directory));
    scenario.scheduler.runFor(SECOND / 10);
    Runnable readAll =
        () ->
            scenario.runConcurrently(
                mount.client(),
                children.stream().map(child -> Requests.stat(child.resolve("absent"))).toList());

    List<Envelope> messages =
        scenario.recordMessages(() -> IntStream.range(0, 4).forEach(_ -> readAll.run()));

    assertThat(messages)
        .filteredOn(Envelope::hasClientRequest)
        .map(envelope -> SpatePath.decode(envelope.getClientRequest().getPath()))
        .filteredOn(children::contains)
        .hasSize(1);
    children.forEach(child -> mount.loadCache(Requests.stat(child.resolve("absent"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsALargeDirectoryOfAncestorsUnlessItIsContended(boolean contended) {
    if (contended) {
      ScenarioMount.addMount(scenario).loadCache(Requests.stat(file));
    }
    List<SpatePath> children =
        scenario.makeDirectories(directory, "child", 60).stream()
            .filter(child -> scenario.getOwner(child) != scenario.getOwner(directory))
            .toList();

    for (SpatePath child : children.subList(0, 2)) {
      mount.loadCache(Requests.stat(child.resolve("absent")));
    }

    assertThat(mount.cache().find(Requests.stat(children.getLast())) == null).isEqualTo(contended);
  }

  @Test
  void sendsOneRenewalAtATimeToASlowInstance() {
    mount.loadCache(Requests.stat(SpatePath.ROOT));
    scenario.scheduler.runFor(SECOND);
    long renewalCount = mount.cache().getStatistics().renewalCount();
    scenario.cluster.getNetwork().setInterceptor((_, envelope) -> envelope.hasCacheRenewalReply());

    for (int index = 0; index < 40; index++) {
      assertThat(mount.cache().find(Requests.stat(SpatePath.ROOT))).isNull();
      scenario.scheduler.runFor(10 * MILLISECOND);
    }

    assertThat(mount.cache().getStatistics().renewalCount()).isEqualTo(renewalCount + 1);
  }

  @Test
  void evictsDirectoriesButNotTheirAncestors() {
    int maxBytes = 20_000;
    ScenarioMount smallMount = ScenarioMount.addMount(scenario, Principal.SERVER, maxBytes);
    List<SpatePath> children = scenario.makeDirectories(directory, "child", 10);
    for (SpatePath child : children) {
      createFiles(child, 20);
      smallMount.loadCache(Requests.list(child, 100));
      assertThat(smallMount.cache().getStatistics().byteCount()).isLessThanOrEqualTo(maxBytes);
    }

    assertThat(smallMount.cache().find(Requests.list(children.getFirst(), 100))).isNull();
    smallMount.requireHit(Requests.stat(children.getFirst()));
  }

  @Test
  void cachesLinkWhoseInodeIsAtAnotherInstance() {
    SpatePath link = scenario.makeDirectoryOnOtherInstance(directory).resolve("link");
    runSuccessfully(scenario.first, createFile(file));
    runSuccessfully(scenario.first, Requests.link(file, link));
    mount.loadCache(Requests.stat(link));

    runSuccessfully(scenario.first, Requests.setAttributes(file, change -> change.setMode(0600)));

    assertThat(runSuccessfully(mount.client(), Requests.stat(link)).getMode()).isEqualTo(0600);
  }

  @Test
  void exportsTheGrantedNamesOfPageWithRemoteInode() {
    SpatePath other = scenario.makeDirectoryOnOtherInstance(directory);
    runSuccessfully(scenario.first, createFile(file));
    runSuccessfully(scenario.first, Requests.link(file, other.resolve("link")));
    createFiles(other, 1);
    mount.loadCache(Requests.stat(other.resolve("absent")));

    CacheAnswer page = mount.client().runUnrecorded(Requests.list(other, 10).build());

    assertThat(page.isValid()).isFalse();
    try (Export plainFile = page.export(0, 1);
        Export link = page.export(1, 2)) {
      assertThat(plainFile.getTimeoutNanos()).isPositive();
      assertThat(link.getTimeoutNanos()).isZero();
    }
  }

  @Test
  void combinesTheFragmentsOfSplitDirectory() {
    long directoryId = scenario.findStoredEntry(directory).orElseThrow().getId();
    mount.loadCache(Requests.getChildChangeTime(directory));
    assertThat(mount.cache().isKnownSplit(directoryId)).isFalse();
    for (int batch = 0;
        !Fragments.isSplit(scenario.findStoredEntry(directory).orElseThrow());
        batch++) {
      createFiles(directory, "base" + batch + "-", 500);
    }
    createFiles(directory, "a", 200);
    scenario.scheduler.runFor(SECOND);

    mount.loadCache(Requests.getChildChangeTime(directory));
    mount.loadCache(Requests.list(directory, 1_000));

    assertThat(mount.cache().isKnownSplit(directoryId)).isTrue();
    assertCachedTimeIsExact();
    assertThat(mount.requireHit(Requests.list(directory, 1_000)).getPage())
        .isEqualTo(scenario.first.runOperation(Requests.list(directory, 1_000)).getPage());
    SpatePath added = directory.resolve("a-new");
    assertThat(mount.requireHit(Requests.stat(added)).getStatus()).isEqualTo(Status.NOT_FOUND);
    runSuccessfully(scenario.first, createFile(added));
    assertThat(mount.getStatStatus(added)).isEqualTo(Status.OK);

    for (SimulatedClient writer : List.of(scenario.first, mount.client())) {
      runSuccessfully(writer, createFile(directory.resolve("by-" + writer.getProcess())));
      long requestCount = mount.cache().getStatistics().requestCount();

      scenario.runConcurrently(
          mount.client(),
          Stream.generate(() -> Requests.getChildChangeTime(directory)).limit(8).toList());

      assertThat(mount.cache().getStatistics().requestCount() - requestCount).isEqualTo(1);
      assertCachedTimeIsExact();
    }
  }

  private void assertCachedTimeIsExact() {
    ClientRequest.Builder request = Requests.getChildChangeTime(directory);
    assertThat(mount.requireHit(request).getChildChangeMicros())
        .isEqualTo(scenario.first.runOperation(request).getChildChangeMicros());
  }

  private void createFiles(SpatePath parent, int fileCount) {
    createFiles(parent, "f", fileCount);
  }

  private void createFiles(SpatePath parent, String namePrefix, int fileCount) {
    assertThat(
            scenario.runConcurrently(
                IntStream.range(0, fileCount)
                    .mapToObj(index -> createFile(parent.resolve(namePrefix + index)))
                    .toList()))
        .containsOnly(Status.OK);
  }
}
