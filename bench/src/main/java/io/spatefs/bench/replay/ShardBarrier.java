package io.spatefs.bench.replay;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one shard of a replay run the whole setup, and then releases all shards together. Setup
 * lines depend on each other across workers, so the shards cannot divide them. The shards meet in a
 * directory of the file system under test, which the last one removes.
 */
final class ShardBarrier {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardBarrier.class);
  private static final String DIRECTORY_PREFIX = ".spate-replay-";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMinutes(1);

  /** Long enough for every shard's next poll to learn the start time. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private final ClientLoop loop;
  private final Shard shard;
  private final SpatePath directory;
  private final SpatePath leaderFile;
  private long lastHeartbeatNanos;
  private long heartbeatCount;

  ShardBarrier(ClientLoop loop, Shard shard, long traceChecksum) {
    this.loop = loop;
    this.shard = shard;
    directory =
        SpatePath.ROOT.resolve(
            DIRECTORY_PREFIX + Long.toHexString(traceChecksum) + "-" + shard.count());
    leaderFile = directory.resolve("leader");
  }

  /** Removes barrier directories from a listing of the root that retained its entries. */
  static Result hideBarriers(Result result) {
    if (result.listing() == null) {
      return result;
    }
    Listing visible = new Listing(true);
    result.listing().getEntries().stream()
        .filter(entry -> !entry.name().toStringUtf8().startsWith(DIRECTORY_PREFIX))
        .forEach(entry -> visible.addEntry(entry.name(), entry.attributes()));
    return Result.of(visible);
  }

  /** Registers this shard, and returns whether it is the first, which runs the setup. */
  boolean joinAndElect() {
    checkState(
        register("joined"),
        "shard %s of this trace has already started; if that replay is over, run: spate fs rm -r %s",
        shard,
        directory);
    return execute(Operation.of(OperationKind.CREATE, leaderFile), Status.ALREADY_EXISTS).status()
        == Status.OK;
  }

  /** Shows the other shards, at most once a second, that the setup makes progress. */
  void sendHeartbeat() {
    if (System.nanoTime() - lastHeartbeatNanos > 1_000_000_000) {
      lastHeartbeatNanos = System.nanoTime();
      writeValue(leaderFile, ++heartbeatCount);
    }
  }

  /** Waits for the other shards to join, and then publishes and returns the start time. */
  Instant releaseShards() {
    Instant deadline = Instant.now().plus(JOIN_TIMEOUT);
    while (countShards("joined") < shard.count()) {
      if (Instant.now().isAfter(deadline)) {
        LOGGER.warn(
            "starting without the shards that did not join within {} s of the setup",
            JOIN_TIMEOUT.toSeconds());
        break;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    execute(Operation.of(OperationKind.CREATE, directory.resolve("start")), Status.OK);
    long startMillis = Instant.now().plus(START_DELAY).toEpochMilli();
    writeValue(directory.resolve("start"), startMillis);
    return leaveBarrier(startMillis);
  }

  /** Waits for the end of the setup, and returns the start time. */
  Instant awaitRelease() {
    long lastHeartbeat = -1;
    Instant deadline = Instant.MAX;
    long startMillis;
    while ((startMillis = readValue(directory.resolve("start"))) == 0) {
      long heartbeat = readValue(leaderFile);
      if (heartbeat != lastHeartbeat) {
        lastHeartbeat = heartbeat;
        deadline = Instant.now().plus(HEARTBEAT_TIMEOUT);
      }
      checkState(
          Instant.now().isBefore(deadline),
          "the shard that runs the setup has stopped; before the next replay, run: spate fs rm -r %s",
          directory);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return leaveBarrier(startMillis);
  }

  private Instant leaveBarrier(long startMillis) {
    register("left");
    if (countShards("left") == shard.count()) {
      execute(Operation.ofRecursiveDelete(directory), Status.NOT_FOUND);
    }
    return Instant.ofEpochMilli(startMillis);
  }

  private boolean register(String stage) {
    execute(Operation.of(OperationKind.MKDIRS, directory.resolve(stage)), Status.OK);
    return execute(
                Operation.of(OperationKind.CREATE, directory.resolve(stage + "/" + shard.index())),
                Status.ALREADY_EXISTS)
            .status()
        == Status.OK;
  }

  private long countShards(String stage) {
    Listing listing =
        execute(Operation.of(OperationKind.LIST, directory.resolve(stage)), Status.NOT_FOUND)
            .listing();
    return listing == null ? 0 : listing.getEntryCount();
  }

  /** Stores {@code value} as the size of {@code file}. */
  private void writeValue(SpatePath file, long value) {
    execute(new Operation(OperationKind.SETATTR, file, null, false, null, value, false), Status.OK);
  }

  private long readValue(SpatePath file) {
    Attributes attributes =
        execute(Operation.of(OperationKind.STAT, file), Status.NOT_FOUND).attributes();
    return attributes == null ? 0 : attributes.getSize();
  }

  private Result execute(Operation operation, Status toleratedStatus) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    loop.loop().execute(() -> loop.sharedSession().execute(operation, future::complete));
    Result result = future.join();
    checkState(
        result.status() == Status.OK || result.status() == toleratedStatus,
        "cannot coordinate the shards: %s: %s",
        operation,
        result.describeStatus());
    return result;
  }
}
