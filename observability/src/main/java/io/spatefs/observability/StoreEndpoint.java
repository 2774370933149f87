package io.spatefs.observability;

import com.google.common.base.Suppliers;
import io.spatefs.observability.HttpEndpoint.Response;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.store.StatusPoller;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store node's metrics and health, read through its own listener as a client would. */
public final class StoreEndpoint {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Response NO_ANSWER =
      Response.createText(503, "the store node does not answer");

  private final String address;
  private final Supplier<StatusPoller> poller;

  private StoreEndpoint(Settings settings, String address) {
    this.address = address;
    this.poller =
        Suppliers.memoize(
            () -> {
              NettyRuntime runtime = NettyRuntime.createOperator(settings);
              return new StatusPoller(runtime, runtime, STATUS_TIMEOUT);
            });
  }

  /** Starts the HTTP listener of the store node at {@code address}, unless HTTP is turned off. */
  public static void start(Settings settings, String address) throws IOException {
    StoreEndpoint endpoint = new StoreEndpoint(settings, address);
    HttpEndpoint.start(
        settings,
        address,
        Map.of(
            "/metrics",
            _ -> endpoint.serveMetrics(),
            "/health/ready",
            _ -> endpoint.serveReadiness()));
  }

  private @Nullable StoreNodeStatus fetchStatus() {
    return poller
        .get()
        .sendRequest(address, StoreAdminRequest.getDefaultInstance())
        .join()
        .orElse(null);
  }

  private Response serveReadiness() {
    StoreNodeStatus node = fetchStatus();
    if (node == null) {
      return NO_ANSWER;
    }
    List<String> problems = new ArrayList<>();
    if (!node.getIdentity().hasCluster()) {
      problems.add("the node has not joined a cluster");
    }
    node.getReplicasList().stream()
        .filter(replica -> !isInService(replica))
        .forEach(
            replica -> problems.add("shard " + replica.getShard() + " is " + replica.getRole()));
    return Response.createHealth(problems.isEmpty(), problems);
  }

  private Response serveMetrics() throws IOException {
    StoreNodeStatus node = fetchStatus();
    if (node == null) {
      return NO_ANSWER;
    }
    MetricSet metrics = new MetricSet();
    metrics.addCounter("store_reads", "Reads served by this node.", node.getReadCount());
    metrics.addCounter(
        "store_commits", "Commits acknowledged by this node.", node.getCommitCount());
    metrics.addCounter(
        "store_cpu_seconds", "CPU time of this node.", node.getProcessCpuNanos() / 1e9);
    metrics.addGauge("store_disk_bytes", "Size of tables and Raft logs.", node.getDiskBytes());
    metrics.addGauge(
        "store_free_disk_bytes", "Free space of the data directory.", node.getFreeDiskBytes());
    if (node.hasScan()) {
      metrics.addGauge(
          "store_last_scan_timestamp_seconds",
          "End of the last complete scan of the checksums, or 0.",
          node.getScan().getLastEndMillis() / 1e3);
      metrics.addGauge(
          "store_last_scan_damaged_files",
          "Damaged files that the last complete scan found.",
          node.getScan().getLastDamageCount());
      metrics.addGauge(
          "store_damaged_files",
          "Damaged files that are still in use.",
          node.getScan().getDamagesCount());
    }
    for (ReplicaStatus replica : node.getReplicasList()) {
      String[] labels = {"shard", Integer.toString(replica.getShard())};
      metrics.addGauge(
          "replica_in_service",
          "0 while recovering or failed.",
          isInService(replica) ? 1 : 0,
          labels);
      metrics.addGauge(
          "replica_leader",
          "1 on the shard's leader.",
          replica.getRole() == ReplicaStatus.Role.LEADER ? 1 : 0,
          labels);
      metrics.addGauge("replica_term", "Raft term.", replica.getTerm(), labels);
      metrics.addGauge(
          "replica_applied_index", "Last applied log index.", replica.getAppliedIndex(), labels);
    }
    return metrics.toResponse();
  }

  private static boolean isInService(ReplicaStatus replica) {
    return replica.getRole() == ReplicaStatus.Role.LEADER
        || replica.getRole() == ReplicaStatus.Role.FOLLOWER;
  }
}
