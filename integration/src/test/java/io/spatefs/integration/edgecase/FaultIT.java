package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.spatefs.admin.fsck.Fsck;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.DirectoryListing;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.integration.BackgroundLoad;
import io.spatefs.integration.Cli;
import io.spatefs.integration.FreshCluster;
import io.spatefs.integration.TestSize;
import io.spatefs.platform.local.ClusterOptions;
import io.spatefs.platform.local.LocalCluster;
import io.spatefs.platform.local.Processes;
import io.spatefs.platform.local.Role;
import io.spatefs.platform.local.RoleProcess;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.StoreAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edge cases in which processes are killed or frozen, on a cluster of their own. */
@Tag(FreshCluster.TAG)
class FaultIT extends NamespaceFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int DELETED_FILE_COUNT = TestSize.select(3_000, 5_000_000);

  private LocalCluster cluster;
  private ControlClient control;
  private RawClient raw;
  private StoreAdmin store;

  @BeforeAll
  void startCluster() throws IOException {
    cluster = FreshCluster.start("faults", new ClusterOptions().setInstanceCount(3));
    control = new ControlClient(cluster.loadSettings());
    store = new StoreAdmin(cluster.loadSettings());
    raw = new RawClient(cluster.loadSettings());
  }

  @Override
  LocalCluster getCluster() {
    return cluster;
  }

  @BeforeEach
  void waitUntilReady() {
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(() -> control.getStatus().getReady());
  }

  @AfterAll
  @Override
  void runFsck() throws IOException {
    try (LocalCluster _ = cluster;
        ControlClient _ = control;
        StoreAdmin _ = store;
        RawClient _ = raw) {
      super.runFsck();
    }
  }

  @Test
  void retryAfterDeathOfServerGetsOriginalAnswer() throws Exception {
    first.create(root + "/deleted");
    first.create(root + "/source");
    first.mkdir(root + "/d");
    SpatePath directory = SpatePath.parse(root);
    List<ClientRequest> requests =
        Stream.of(
                Requests.create(directory.resolve("created"), 0644, false),
                Requests.delete(directory.resolve("deleted"), false),
                Requests.rename(directory.resolve("source"), directory.resolve("d/moved"), false))
            .map(raw::assignId)
            .toList();
    List<ByteString> originals =
        requests.stream().map(request -> raw.sendUntilFinal(request).getAttributes()).toList();
    killNamenode(findOwner(root));
    List<ClientReply> retries = requests.stream().map(raw::sendRetry).toList();
    assertThat(retries).extracting(ClientReply::getStatus).containsOnly(Status.OK);
    assertThat(retries).extracting(ClientReply::getAttributes).isEqualTo(originals);
    assertThat(getStatus(() -> second.create(root + "/created"))).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(listNames(root)).containsExactly("created", "d");
    assertThat(listNames(root + "/d")).containsExactly("moved");
  }

  @Test
  void renamedTreeStaysWholeWhenServerDies() throws Exception {
    List<String> names =
        createFiles(root + "/0", TestSize.select(Requests.DEFAULT_PAGE_SIZE + 1, 2_000_000));
    AtomicInteger renameCount = new AtomicInteger();
    try (BackgroundLoad renames =
            new BackgroundLoad(
                1,
                _ ->
                    first.rename(
                        root + "/" + renameCount, root + "/" + renameCount.incrementAndGet()));
        BackgroundLoad readers =
            new BackgroundLoad(2, _ -> assertThat(second.list(root)).hasSize(1))) {
      renames.waitForProgress();
      killNamenode(findOwner(root));
      renames.waitForProgress();
      readers.waitForProgress();
    }
    assertThat(listNames(root + "/" + renameCount)).isEqualTo(names);
  }

  @ParameterizedTest(name = "directoryTimes={0}")
  @ValueSource(booleans = {false, true})
  void reclamationAfterDeathOfServerSparesNewTree(boolean directoryTimes) throws Exception {
    createFiles(root + "/tree/sub", DELETED_FILE_COUNT);
    ProcessHandle owner = findOwner(root);
    CompletableFuture<Attributes> delete =
        selectClient(second, directoryTimes).getAsyncClient().delete(root + "/tree", true);
    killNamenode(owner);
    delete.join();
    assertThat(listNames(root)).isEmpty();
    List<String> names = createFiles(root + "/tree/sub", 20);
    await()
        .atMost(TestSize.select(TIMEOUT, Duration.ofMinutes(30)))
        .pollInterval(TestSize.select(Duration.ofMillis(100), Duration.ofMinutes(1)))
        .until(() -> Fsck.checkCluster(cluster.loadSettings()).garbageCount() == 0);
    assertThat(listNames(root + "/tree/sub")).isEqualTo(names);
  }

  /** Only an ordinary user's delete reads the subtree before it commits. */
  @ParameterizedTest(name = "directoryTimes={0}")
  @ValueSource(booleans = {false, true})
  void treeStaysWholeUntilDeleteCommitsWhenServerDies(boolean directoryTimes) throws Exception {
    first.mkdir(root + "/open", 0777);
    first.mkdir(root + "/open/tree", 0777);
    String directory = root + "/open/tree/sub";
    first.mkdir(directory, 0777);
    List<String> names = createFiles(directory, DELETED_FILE_COUNT);
    first.mkdirs(directory + "/protected/child");
    try (SpateClient user = connectOrdinaryUser();
        BackgroundLoad neighbors = new BackgroundLoad(2, _ -> second.stat(root + "/open"))) {
      ProcessHandle owner = findOwner(directory);
      assertThat(
              runRace(
                  () -> selectClient(user, directoryTimes).delete(root + "/open/tree", true),
                  () -> {
                    Thread.sleep(TestSize.select(Duration.ZERO, Duration.ofSeconds(1)));
                    killNamenode(owner);
                    return owner;
                  }))
          .containsExactly(Status.PERMISSION_DENIED, Status.OK);
      first.delete(directory + "/protected", true);
      assertThat(listNames(directory)).isEqualTo(names);
      user.delete(root + "/open/tree", true);
      neighbors.waitForProgress();
    }
    assertThat(getStatus(() -> first.stat(directory + "/" + names.getLast())))
        .isEqualTo(Status.NOT_FOUND);
    assertThat(listNames(root + "/open")).isEmpty();
  }

  @Test
  void wokenNamenodeDoesNotAnswerFromStaleCache() throws Exception {
    ProcessHandle renamingNamenode = findOwner(root);
    String directory;
    int index = 0;
    do {
      directory = root + "/a/" + index++;
      first.mkdirs(directory);
      // After a handoff, even a directory in the group of root would have another owner.
    } while (first.stat(directory).getChildPartition() == first.stat(root).getChildPartition()
        || findOwner(directory).equals(renamingNamenode));
    first.create(directory + "/f");
    ClientRequest stat = raw.assignId(Requests.stat(SpatePath.parse(directory + "/f")));
    assertThat(raw.sendUntilFinal(stat).getStatus()).isEqualTo(Status.OK);
    String address = raw.findOwner(stat.getPartition()).getAddress();
    List<ProcessHandle> frozen = List.of(findOwner(directory));

    Processes.sendSignal(frozen, InstanceSignal.STOP);
    first.rename(root + "/a", root + "/elsewhere");
    CompletableFuture<ClientReply> reply = raw.sendAttempt(address, stat);
    // A later round trip on the same event loop shows that the attempt has been written.
    raw.findOwner(stat.getPartition());
    Thread.sleep(TestSize.select(Duration.ZERO, Duration.ofSeconds(20)));
    Processes.sendSignal(frozen, InstanceSignal.CONT);

    assertThat(reply.join())
        .matches(RawClient::isFromServer)
        .matches(answer -> answer.getStatus() == Status.NOT_FOUND || RawClient.isRefusal(answer));
    assertThat(raw.sendUntilFinal(stat).getStatus()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void partlyCachedDirectoryListsSameEntriesAndTimesOnNewServer() throws Exception {
    createFiles(root, 300);
    List<DirectoryEntry> expected = first.list(root).stream().toList();
    DirectoryListing startedListing = second.list(root, 50);
    killNamenode(findOwner(root));
    for (int index = 0; index < expected.size(); index += 3) {
      assertThat(first.stat(root + "/" + expected.get(index).name()))
          .isEqualTo(expected.get(index).attributes());
    }
    assertThat(startedListing.stream()).isEqualTo(expected);
    assertThat(first.list(root).stream()).isEqualTo(expected);
  }

  @Test
  void sessionsResumeOnColdGrowingFleetWithUniqueIds() throws Exception {
    int instanceCount = Integer.getInteger("instanceCount", TestSize.select(5, 100));
    int directoryCount = TestSize.select(20, 2_000);
    try {
      List<SpateClient> sessions = openLightSessions(TestSize.select(200, 6_000));
      List<Long> ids =
          new ArrayList<>(
              runConcurrently(
                  sessions.size(),
                  index ->
                      sessions
                          .get(index)
                          .mkdirs(root + "/" + index % directoryCount + "/before-" + index)
                          .getId()));
      List<ProcessHandle> namenodes = cluster.findNamenodes();
      control.overrideLimits(instanceCount, instanceCount);
      namenodes.forEach(FaultIT::killNamenode);
      ids.addAll(createFilePerSession(sessions, directoryCount, "after-"));
      waitUntilReady();
      ids.addAll(createFilePerSession(sessions, directoryCount, "grown-"));
      cluster.findNamenodes().stream().limit(instanceCount / 3).forEach(FaultIT::killNamenode);
      ids.addAll(createFilePerSession(sessions, directoryCount, "restarted-"));
      assertThat(ids).hasSize(4 * sessions.size()).doesNotHaveDuplicates();
    } finally {
      control.restoreLimits();
    }
    await().atMost(TIMEOUT).until(() -> cluster.findNamenodes().size() == 3);
  }

  @Test
  void storeOutageIsNeverReportedAsAbsence() throws Exception {
    List<String> names = createFiles(root + "/d", 10);
    ProcessHandle owner = findOwner(root + "/d");
    AsyncSpateClient client = second.getAsyncClient();
    ClientRequest rawStat =
        raw.assignId(Requests.stat(SpatePath.parse(root + "/d/" + names.getFirst())));
    ClientRequest rawList =
        Requests.list(SpatePath.parse(root + "/d"), 100)
            .setPartition(rawStat.getPartition())
            .build();
    signalStoreNodes(InstanceSignal.STOP);
    // No surviving namenode has the directory in its cache.
    killNamenode(owner);
    CompletableFuture<ListingPage> page = client.listPage(root + "/d", 100, null);
    CompletableFuture<Attributes> stat = client.stat(root + "/d/" + names.getFirst());
    CompletableFuture<Attributes> create = client.create(root + "/new", 0644, false);
    try {
      long endNanos = System.nanoTime() + Duration.ofSeconds(TestSize.select(3, 30)).toNanos();
      do {
        assertOwnerRefuses(List.of(rawStat, rawList));
      } while (System.nanoTime() - endNanos < 0);
      assertThat(List.of(page.state(), stat.state(), create.state()))
          .containsOnly(Future.State.RUNNING);
    } finally {
      signalStoreNodes(InstanceSignal.CONT);
    }

    assertThat(page.join().getNamesList()).extracting(ByteString::toStringUtf8).isEqualTo(names);
    assertThat(stat.join()).isEqualTo(DirectoryEntry.decode(page.join(), 0).attributes());
    assertThat(create.join()).isEqualTo(first.stat(root + "/new"));
  }

  /**
   * Resends {@code reads} until a running instance that is assigned their partition has answered.
   */
  private void assertOwnerRefuses(List<ClientRequest> reads) {
    List<ClientReply> replies =
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(
                () -> {
                  String address = raw.findOwner(reads.getFirst().getPartition()).getAddress();
                  return reads.stream()
                      .map(read -> raw.sendAttempt(address, read))
                      .toList()
                      .stream()
                      .map(CompletableFuture::join)
                      .toList();
                },
                answers -> answers.stream().allMatch(RawClient::isFromServer));
    assertThat(replies).allMatch(RawClient::isRefusal);
  }

  /** Returns the ids of the files. */
  private List<Long> createFilePerSession(
      List<SpateClient> sessions, int directoryCount, String namePrefix) throws Exception {
    return runConcurrently(
        sessions.size(),
        index ->
            sessions
                .get(index)
                .create(root + "/" + index % directoryCount + "/" + namePrefix + index)
                .getId());
  }

  private SpateClient connectOrdinaryUser() {
    Path tokenFile = cluster.getDirectory().resolve("alice.token");
    Cli.runInProcess(cluster, "token", "issue", "alice", "--output=" + tokenFile).requireOutput();
    return SpateClient.connect(cluster.loadSettings().with(Setting.TOKEN_FILE, tokenFile));
  }

  private void signalStoreNodes(InstanceSignal signal) throws IOException {
    for (RoleProcess node : cluster.listProcesses(Role.STORE)) {
      node.sendSignal(signal);
    }
  }

  /**
   * Returns the namenode that owns the children of {@code directory}. The routing table names a
   * successor while the previous owner still serves, so this waits until the store agrees with it.
   */
  private ProcessHandle findOwner(String directory) throws IOException {
    int partition = first.stat(directory).getChildPartition();
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> findClaimant(partition), Optional::isPresent)
        .orElseThrow();
  }

  private Optional<ProcessHandle> findClaimant(int partition) throws IOException {
    FleetStatus fleet = control.getStatus();
    List<ProcessHandle> namenodes = cluster.findNamenodes();
    long instanceId = store.readState(partition).getOwner().getInstanceId();
    if (raw.findOwner(partition).getInstanceId() != instanceId) {
      return Optional.empty();
    }
    return fleet.getInstancesList().stream()
        .filter(instance -> instance.getInstanceId() == instanceId)
        .flatMap(
            instance -> namenodes.stream().filter(process -> process.pid() == instance.getPid()))
        .findAny();
  }

  private static void killNamenode(ProcessHandle namenode) {
    namenode.destroyForcibly();
    await().atMost(TIMEOUT).until(() -> !namenode.isAlive());
  }
}
