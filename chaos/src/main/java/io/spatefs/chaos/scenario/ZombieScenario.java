package io.spatefs.chaos.scenario;

import io.spatefs.chaos.load.Tasks;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;

/**
 * Freezes an owner with a warm cache, changes what it has cached, and puts requests into its socket
 * for it to find when it wakes. It must answer from the new state or refuse.
 */
public final class ZombieScenario implements Scenario {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--pause",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "How long each instance is frozen.")
  Duration pause = Duration.ZERO;

  /** How the woken instances answered. */
  private final Map<String, Integer> replyCounts = new TreeMap<>();

  /** A request in the frozen instance's socket, and the only final status that it may get. */
  private record Probe(
      String description, Status expected, CompletableFuture<Optional<ClientReply>> reply) {}

  @Override
  public Map<String, Object> execute(ScenarioRun run) throws IOException {
    long endNanos = System.nanoTime() + run.duration().toNanos();
    Tasks.sleepFor(run.duration().dividedBy(10));
    try (NettyRuntime runtime = NettyRuntime.createClient(run.settings(), run.token());
        var client = new SpateClient(AsyncSpateClient.connect(run.settings(), runtime))) {
      int roundIndex = 0;
      do {
        new Round(run, runtime, client, run.directory().resolve("zombie" + roundIndex++)).execute();
      } while (System.nanoTime() + pause.toNanos() - endNanos < 0);
    }
    Tasks.sleepUntil(endNanos);
    return Map.of("zombie_replies", replyCounts);
  }

  private final class Round {
    private final ScenarioRun run;
    private final NettyRuntime runtime;
    private final SpateClient client;
    private final RpcClient rpc;
    private final SpatePath oldPath;
    private final SpatePath newPath;
    private final Attributes directory;
    private final RoutedInstance zombie;
    private final List<Probe> probes = new ArrayList<>();
    private long timestampMicros;

    Round(ScenarioRun run, NettyRuntime runtime, SpateClient client, SpatePath root)
        throws IOException {
      this.run = run;
      this.runtime = runtime;
      this.client = client;
      rpc = new RpcClient(runtime, runtime);
      oldPath = root.resolve("old/directory");
      newPath = root.resolve("new/directory");
      directory = client.mkdirs(oldPath.toString());
      zombie = run.fleet().findOwner(directory);
    }

    void execute() throws IOException {
      timestampMicros =
          client.execute(createFileRequest(oldPath.resolve("deleted"))).getTimestampMicros();
      sendProbe(Status.OK, Requests.stat(oldPath.resolve("deleted")));
      sendProbe(Status.NOT_FOUND, Requests.stat(oldPath.resolve("created")));
      sendProbe(Status.OK, Requests.list(oldPath, Requests.DEFAULT_PAGE_SIZE));
      checkProbes();
      run.freezeDuring(
          "freeze_instance", List.of(zombie.getInstanceId()), this::changeStateAndProbe);
      checkProbes().forEach(status -> replyCounts.merge(status, 1, Integer::sum));
      List<String> names =
          client.list(newPath.toString()).stream().map(DirectoryEntry::name).toList();
      if (!names.equals(List.of("created"))) {
        run.results()
            .recordViolation(
                "after its old owner woke, "
                    + newPath
                    + " holds "
                    + names
                    + "; expected [created]");
      }
      runtime.execute(() -> rpc.disconnect(zombie.getAddress()));
    }

    private void changeStateAndProbe() throws IOException {
      long wakeNanos = System.nanoTime() + pause.toNanos();
      client.rename(oldPath.getParent().toString(), newPath.getParent().toString());
      client.delete(newPath + "/deleted");
      client.create(newPath + "/created");
      sendProbe(Status.NOT_FOUND, Requests.stat(oldPath.resolve("deleted")));
      sendProbe(Status.NOT_FOUND, Requests.list(oldPath, Requests.DEFAULT_PAGE_SIZE));
      sendProbe(Status.NOT_FOUND, createFileRequest(oldPath.resolve("stale")));
      sendProbe(Status.NOT_FOUND, Requests.stat(newPath.resolve("deleted")));
      sendProbe(Status.OK, Requests.stat(newPath.resolve("created")));
      sendProbe(Status.ALREADY_EXISTS, createFileRequest(newPath.resolve("created")));
      // The first attempt waits in the socket while its retry succeeds and the file is deleted.
      client.resume(sendProbe(Status.OK, createFileRequest(newPath.resolve("retried"))));
      client.delete(newPath + "/retried");
      Tasks.sleepUntil(wakeNanos);
    }

    private static ClientRequest.Builder createFileRequest(SpatePath path) {
      return Requests.create(path, Requests.DEFAULT_FILE_MODE, false);
    }

    /** Sends one attempt to the instance, whatever the routing table says. */
    private ClientRequest sendProbe(Status expected, ClientRequest.Builder builder) {
      ClientRequest request =
          builder
              .setPartition(directory.getChildPartition())
              .setSessionId(runtime.generateUnguessableId())
              .setSequence(1)
              .setTimestampMicros(timestampMicros)
              .setAttempt(1)
              .build();
      var result = new CompletableFuture<Optional<ClientReply>>();
      runtime.runAndWait(
          () ->
              rpc.call(
                  zombie.getAddress(),
                  Envelope.newBuilder().setClientRequest(request),
                  pause.plus(REPLY_TIMEOUT),
                  reply ->
                      result.complete(Optional.ofNullable(reply).map(Envelope::getClientReply))));
      probes.add(
          new Probe(
              request.getOperationCase() + " " + request.getPath().toStringUtf8(),
              expected,
              result));
      return request;
    }

    /** Waits for the replies, and returns their statuses. */
    private List<String> checkProbes() {
      List<String> statuses = new ArrayList<>();
      for (Probe probe : probes) {
        Status status = probe.reply.join().map(ClientReply::getStatus).orElse(null);
        statuses.add(status == null ? "NO_REPLY" : status.name());
        if (status != null && status != probe.expected && !Statuses.isRetryable(status)) {
          run.results()
              .recordViolation(
                  zombie.getAddress()
                      + " answered "
                      + probe.description
                      + " with "
                      + status
                      + "; expected "
                      + probe.expected);
        }
      }
      probes.clear();
      return statuses;
    }
  }
}
