package io.spatefs.chaos.load;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Load of which every operation passes through the linearizability checker. */
public final class CheckedLoad implements AutoCloseable {
  private static final int SETUP_PARALLELISM = 256;
  private static final long RACE_STEP_NANOS = 4_000_000;

  private final LoadOptions options;
  private final SpatePath directory;
  private final List<RecordingClient> clients;
  private final RecordingClient faultyClient;
  private final Map<String, Attributes> ancestors = new HashMap<>();
  private final Attributes[] groupRoots;
  private CompletableFuture<Void> groups = CompletableFuture.allOf();
  private volatile boolean stopped;

  public CheckedLoad(Settings settings, Token token, SpatePath directory, LoadOptions options) {
    this.options = options;
    this.directory = directory;
    clients =
        Stream.generate(() -> new RecordingClient(settings, token))
            .limit(options.getClientCount())
            .toList();
    faultyClient = new RecordingClient(settings, token);
    groupRoots = new Attributes[options.raceGroupCount + options.getWorkerCount()];
  }

  /** Returns the directory that every path of the load passes through. */
  public SpatePath getDirectory() {
    return directory;
  }

  public long getCacheHitCount() {
    return clients.stream().mapToLong(RecordingClient::getCacheHitCount).sum();
  }

  public int getGroupCount() {
    return groupRoots.length;
  }

  public SpatePath getGroupRoot(int groupIndex) {
    return directory.resolve("group" + groupIndex);
  }

  /** Returns the client to inject faults into. It takes part in races; its latency is ignored. */
  public RecordingClient getFaultyClient() {
    return faultyClient;
  }

  /** Starts or ends a network partition between {@code address} and all measured clients. */
  public void setPartitioned(String address, boolean partitioned) {
    clients.forEach(client -> client.setPartitioned(address, partitioned));
  }

  /** Runs {@code request} on a random client, so successive operations take different routes. */
  public Operation execute(ClientRequest.Builder request) {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size())).execute(request);
  }

  /** Like {@link #execute}, for an untimed step that must succeed. */
  public Attributes executeSetup(ClientRequest.Builder request) {
    Operation operation = execute(request);
    Attributes attributes = operation.getAttributes();
    if (attributes == null) {
      throw new IllegalStateException("setup failed: " + operation);
    }
    return attributes;
  }

  public Attributes createDirectory(SpatePath path) {
    return executeSetup(Requests.mkdir(path, Requests.DEFAULT_DIRECTORY_MODE));
  }

  public void createGroupRoots() {
    for (int depth = 1; depth <= directory.getDepth(); depth++) {
      ancestors.put(
          directory.getPrefix(depth).toString(), createDirectory(directory.getPrefix(depth)));
    }
    Tasks.runAll(
        groupRoots.length,
        SETUP_PARALLELISM,
        index -> groupRoots[index] = createDirectory(getGroupRoot(index)));
  }

  public void start(Results results, long seed) {
    long[] seeds = new SplittableRandom(seed).longs(groupRoots.length).toArray();
    groups =
        Tasks.startAll(
            groupRoots.length,
            index -> runGroup(index, results, new SplittableRandom(seeds[index])));
  }

  /** Ends the load, then reads back and checks every subtree. */
  public void stopAndCheck() {
    stopped = true;
    groups.join();
  }

  private void runGroup(int index, Results results, RandomGenerator random) {
    Map<String, Attributes> fixedEntries = new HashMap<>(ancestors);
    fixedEntries.put(getGroupRoot(index).toString(), groupRoots[index]);
    List<CheckedGroup.Worker> workers =
        index < options.raceGroupCount
            ? Stream.of(false, false, false, true)
                .map(faulty -> createRacingWorker(faulty, results))
                .toList()
            : List.of(createOpenLoopWorker(results, random));
    new CheckedGroup(getGroupRoot(index), fixedEntries, workers, results, random)
        .runRounds(() -> stopped);
  }

  private CheckedGroup.Worker createOpenLoopWorker(Results results, RandomGenerator random) {
    long intervalNanos = options.getWorkerCount() * 1_000_000_000L / options.rate;
    var nextStartNanos = new AtomicLong(System.nanoTime() + random.nextLong(intervalNanos));
    return request -> {
      long scheduledNanos = stopped ? System.nanoTime() : nextStartNanos.getAndAdd(intervalNanos);
      Tasks.sleepUntil(scheduledNanos);
      Operation operation = execute(request.get());
      results.recordLatency(operation, scheduledNanos);
      return operation;
    };
  }

  /** Racing workers start at multiples of a common step, so their operations overlap. */
  private CheckedGroup.Worker createRacingWorker(boolean faulty, Results results) {
    return request -> {
      Tasks.sleepUntil(Math.ceilDiv(System.nanoTime(), RACE_STEP_NANOS) * RACE_STEP_NANOS);
      Operation operation = faulty ? faultyClient.execute(request.get()) : execute(request.get());
      if (!faulty || operation.reply() == null) {
        results.recordLatency(operation, operation.startNanos());
      }
      return operation;
    };
  }

  @Override
  public void close() {
    stopped = true;
    clients.forEach(RecordingClient::close);
    faultyClient.close();
  }
}
