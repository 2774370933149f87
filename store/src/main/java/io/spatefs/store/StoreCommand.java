package io.spatefs.store;

import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.wire.DiskScan;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spate store}: runs a store node, and administers the store. */
@Command(name = "store", description = "Run a store node, or administer the store.")
public final class StoreCommand {
  @Command(name = "run", description = "Run a store node until it is terminated.")
  void runNode(
      @Mixin ConfigOptions config,
      @Option(
              names = "--address",
              required = true,
              paramLabel = "HOST:PORT",
              description = "The node's address, as other processes reach it.")
          String address,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Data directory. An empty one is formatted.")
          Path dataDirectory)
      throws InterruptedException {
    // A stop during the start must be clean too, because opening a replica consumes its StopMarker.
    var started = new CompletableFuture<Optional<StoreNode>>();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> started.join().ifPresent(StoreNode::close)));
    try {
      started.complete(Optional.of(StoreNode.start(config.loadSettings(), address, dataDirectory)));
    } finally {
      started.complete(Optional.empty());
    }

    LoggerFactory.getLogger(StoreCommand.class).info("Store node listening on {}", address);
    Thread.currentThread().join();
  }

  @Command(
      name = "status",
      description =
          "Show every replica. The exit status is 0 if all shards are healthy and undamaged.")
  int printStatus(
      @Mixin ConfigOptions config,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              description = "First wait up to this long for all shards to be healthy.")
          @Nullable Duration timeout) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      StoreStatus status =
          timeout == null ? admin.getStatus() : admin.waitUntil(StoreStatus::isHealthy, timeout);
      String format = "%5s  %-24s %-10s %6s %12s %10s %8s%n";
      System.out.printf(format, "SHARD", "NODE", "ROLE", "TERM", "APPLIED", "TABLE MiB", "LOG MiB");
      for (ShardView shard : status.shards()) {
        shard
            .replicas()
            .forEach(
                (member, replica) ->
                    System.out.printf(
                        format,
                        shard.shard(),
                        member.getAddress(),
                        replica.getRole(),
                        replica.getTerm(),
                        replica.getAppliedIndex(),
                        replica.getTableBytes() >> 20,
                        replica.getLogBytes() >> 20));
      }
      status.nodes().forEach(StoreCommand::printLastScan);
      status.describeProblems().forEach(System.out::println);
      return status.isHealthy() && !status.hasDamagedFile() ? 0 : 1;
    }
  }

  private static void printLastScan(String address, StoreNodeStatus node) {
    DiskScan scan = node.getScan();
    if (scan.getLastEndMillis() != 0) {
      System.out.printf(
          "%s: the last complete scan ended at %s and found %d damaged files%n",
          address,
          Instant.ofEpochSecond(scan.getLastEndMillis() / 1000),
          scan.getLastDamageCount());
    } else if (node.hasScan()) {
      System.out.println(address + ": the first scan is not complete");
    }
  }

  @Command(
      name = "add",
      description = "Move an even share of the replicas to a running node, online.")
  void addNode(
      @Mixin ConfigOptions config,
      @Parameters(paramLabel = "NEW", description = "HOST:PORT of the new node.") String target) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      new ReplicaMover(admin, System.out::println).addNode(target);
    }
  }

  @Command(
      name = "replace",
      description = "Move all replicas of a dead or live node to a running node, online.")
  void replaceNode(
      @Mixin ConfigOptions config,
      @Parameters(
              index = "0",
              paramLabel = "OLD",
              description = "HOST:PORT of the node to replace.")
          String source,
      @Parameters(index = "1", paramLabel = "NEW", description = "HOST:PORT of the new node.")
          String target) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      new ReplicaMover(admin, System.out::println).replaceNode(source, target);
    }
  }

  @Command(
      name = "remove",
      description = "Spread the replicas of a dead or live node over the other nodes, online.")
  void removeNode(
      @Mixin ConfigOptions config,
      @Parameters(paramLabel = "OLD", description = "HOST:PORT of the node to remove.")
          String source) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      new ReplicaMover(admin, System.out::println).removeNode(source);
    }
  }

  @Command(
      name = "rebalance",
      description = "Separate the replicas that share a zone, and even out the nodes, online.")
  void rebalanceNodes(@Mixin ConfigOptions config) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      new ReplicaMover(admin, System.out::println).rebalanceNodes();
    }
  }

  @Command(
      name = "vouch",
      description = {
        "Let a restarted node serve without hearing from a lost replica.",
        "If its disk is an old copy, acknowledged writes can be lost."
      })
  void forceRecovery(
      @Mixin ConfigOptions config,
      @Parameters(paramLabel = "NODE", description = "HOST:PORT of the recovering node.")
          String address) {
    try (StoreAdmin admin = new StoreAdmin(config.loadSettings())) {
      admin.forceRecovery(address);
    }
  }
}
