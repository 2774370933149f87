package io.spatefs.chaos.scenario;

import com.google.protobuf.ByteString;
import io.spatefs.chaos.history.Operation;
import io.spatefs.chaos.load.CheckedLoad;
import io.spatefs.chaos.load.Tasks;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Option;

/**
 * Renames a large directory while workers create files in it and readers look for it under its old
 * and new names. Then checks that it holds each acknowledged file once, and deletes it.
 */
public final class SubtreeScenario implements Scenario {
  private static final int PHASE_COUNT = 4;
  private static final int PARALLELISM = 2_048;
  private static final int READER_COUNT = 8;
  private static final int FAN_OUT = 100;
  private static final Duration RENAME_INTERVAL = Duration.ofMillis(500);
  private static final Duration READ_INTERVAL = Duration.ofMillis(1);

  @Option(
      names = "--files",
      paramLabel = "N",
      defaultValue = "50000",
      description = "Files in the directory at the start.")
  int initialFileCount;

  @Option(
      names = "--tree",
      description = "Spreads the files over two levels of subdirectories, 100 in each.")
  boolean tree;

  @Option(
      names = "--creators",
      paramLabel = "N",
      defaultValue = "500",
      description = "Workers that create files in the directory.")
  int creatorCount;

  @Option(
      names = "--create-interval",
      paramLabel = "DURATION",
      defaultValue = "200ms",
      description = "Mean time between the creates of one worker.")
  Duration createInterval = Duration.ZERO;

  @Option(
      names = "--pause",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "How long an instance that caches the directory is frozen.")
  Duration pause = Duration.ZERO;

  private final RenameSequence renames = new RenameSequence();
  private final AtomicInteger fileCount = new AtomicInteger();
  private SpatePath directory = SpatePath.ROOT;
  private volatile boolean stopped;

  @Override
  public void prepare(CheckedLoad load, SpatePath runDirectory) {
    directory = runDirectory;
    load.createDirectory(getRoot(0).getParent());
    load.createDirectory(getRoot(1).getParent());
    load.createDirectory(getRoot(0));
    if (tree) {
      Tasks.runAll(
          Math.ceilDiv(getLeafCount(), FAN_OUT),
          PARALLELISM,
          index -> load.createDirectory(getLeaf(0, index * FAN_OUT).getParent()));
      Tasks.runAll(getLeafCount(), PARALLELISM, index -> load.createDirectory(getLeaf(0, index)));
    }
    Tasks.runAll(
        initialFileCount, PARALLELISM, index -> load.executeSetup(createFileRequest(0, index)));
    fileCount.set(initialFileCount);
  }

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    var creators = Tasks.startAll(creatorCount, _ -> createFiles(run));
    var readers = Tasks.startAll(READER_COUNT, _ -> readAdjacentNames(run));
    List<Double> renameMillis = new ArrayList<>();
    List<Double> frozenRenameMillis = new ArrayList<>();
    try {
      Tasks.sleepUntil(run.beginPhase("warmup", PHASE_COUNT));
      renameUntil(run, run.beginPhase("renames", PHASE_COUNT), renameMillis);
      run.phases().beginPhase("renames_with_frozen_instance");
      long sharerId =
          run.fleet()
              .findOwner(
                  run.load().executeSetup(Requests.stat(getLeaf(renames.getLowerBound(), 0))))
              .getInstanceId();
      run.freezeDuring(
          "freeze_instance",
          List.of(sharerId),
          () -> renameUntil(run, System.nanoTime() + pause.toNanos(), frozenRenameMillis));
      Tasks.sleepFor(RENAME_INTERVAL);
    } finally {
      stopped = true;
    }
    CompletableFuture.allOf(creators, readers).join();
    run.phases().beginPhase("verification");
    Tasks.runAll(getLeafCount(), FAN_OUT, leafIndex -> verifyLeaf(run, leafIndex));

    Tasks.sleepUntil(run.beginPhase("baseline", PHASE_COUNT));
    run.phases().beginPhase("delete");
    int number = renames.getLowerBound();
    Operation deletion = run.expectStatus(Status.OK, Requests.delete(getRoot(number), true));
    run.expectStatus(Status.NOT_FOUND, Requests.list(getLeaf(number, 0), 1));
    Tasks.sleepUntil(run.beginPhase("reclamation", PHASE_COUNT));
    return Map.of(
        "subtree_file_count", fileCount.get(),
        "rename_latencies_ms", renameMillis,
        "max_rename_ms", Collections.max(renameMillis),
        "max_rename_with_frozen_instance_ms", Collections.max(frozenRenameMillis),
        "delete_ms", ScenarioRun.getMillis(deletion));
  }

  private void renameUntil(ScenarioRun run, long endNanos, List<Double> latenciesMillis) {
    do {
      int number = renames.beginRename();
      latenciesMillis.add(
          ScenarioRun.getMillis(
              run.expectStatus(
                  Status.OK, Requests.rename(getRoot(number - 1), getRoot(number), false))));
      renames.completeRename();
      Tasks.sleepFor(RENAME_INTERVAL);
    } while (System.nanoTime() - endNanos < 0);
  }

  private void createFiles(ScenarioRun run) {
    while (!stopped) {
      Tasks.sleepFor(
          Duration.ofNanos(ThreadLocalRandom.current().nextLong(2 * createInterval.toNanos() + 1)));
      int fileIndex = fileCount.getAndIncrement();
      int number;
      do {
        number = renames.getLowerBound();
      } while (!observeDirectory(run, number, number, createFileRequest(number, fileIndex))
          && number != renames.getLowerBound());
    }
  }

  private void readAdjacentNames(ScenarioRun run) {
    while (!stopped) {
      int startBound = renames.getLowerBound();
      int number = startBound + ThreadLocalRandom.current().nextInt(-1, 2);
      observeDirectory(
          run,
          startBound,
          number,
          ThreadLocalRandom.current().nextBoolean()
              ? Requests.stat(getRoot(number))
              : Requests.list(
                  getLeaf(number, ThreadLocalRandom.current().nextInt(getLeafCount())), 1));
      Tasks.sleepFor(READ_INTERVAL);
    }
  }

  /** Runs a request that succeeds if the directory has {@code number}; false means not found. */
  private boolean observeDirectory(
      ScenarioRun run, int startBound, int number, ClientRequest.Builder request) {
    Operation operation = run.execute(request);
    if (operation.reply() == null) {
      return true;
    }
    boolean found = operation.reply().getStatus() != Status.NOT_FOUND;
    if (!renames.checkObservation(startBound, number, found)) {
      run.results()
          .recordViolation(
              "the directory had " + (found ? "two names: " : "no name: ") + operation);
    } else if (found) {
      run.checkStatus(Status.OK, operation);
    }
    return found;
  }

  /**
   * Names sort by file index, so the listing must be exactly the indexes of this leaf, in order.
   */
  private void verifyLeaf(ScenarioRun run, int leafIndex) {
    SpatePath leaf = getLeaf(renames.getLowerBound(), leafIndex);
    int expectedIndex = leafIndex;
    ListingPage page = null;
    do {
      ClientReply reply =
          run.expectStatus(
                  Status.OK,
                  page == null
                      ? Requests.list(leaf, Requests.DEFAULT_PAGE_SIZE)
                      : Requests.listAfter(leaf, Requests.DEFAULT_PAGE_SIZE, page))
              .reply();
      page =
          Messages.parse(ListingPage.parser(), reply == null ? ByteString.EMPTY : reply.getPage());
      for (ByteString name : page.getNamesList()) {
        if (expectedIndex >= fileCount.get()
            || !name.toStringUtf8().equals(getFileName(expectedIndex))) {
          run.results()
              .recordViolation(
                  leaf
                      + " lists "
                      + name.toStringUtf8()
                      + "; expected "
                      + (expectedIndex < fileCount.get()
                          ? getFileName(expectedIndex)
                          : "no more names"));
          return;
        }
        expectedIndex += getLeafCount();
      }
    } while (page.getHasMore());
    if (expectedIndex < fileCount.get()) {
      run.results()
          .recordViolation(leaf + " lacks the acknowledged file " + getFileName(expectedIndex));
    }
  }

  /** Renames alternate between staying in one parent and moving to the other. */
  private SpatePath getRoot(int number) {
    return directory.resolve("parent" + (number + 1) / 2 % 2 + "/subtree" + number);
  }

  private int getLeafCount() {
    return tree ? Math.max(1, initialFileCount / FAN_OUT) : 1;
  }

  private SpatePath getLeaf(int number, int leafIndex) {
    return tree
        ? getRoot(number).resolve(leafIndex / FAN_OUT + "/" + leafIndex % FAN_OUT)
        : getRoot(number);
  }

  private ClientRequest.Builder createFileRequest(int number, int fileIndex) {
    return Requests.create(
        getLeaf(number, fileIndex % getLeafCount()).resolve(getFileName(fileIndex)),
        Requests.DEFAULT_FILE_MODE,
        false);
  }

  private static String getFileName(int fileIndex) {
    return HexFormat.of().toHexDigits(fileIndex);
  }
}
