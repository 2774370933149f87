package io.spatefs.namenode.warmup;

import io.spatefs.namenode.Namenode;
import io.spatefs.namenode.NamenodeOptions;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CreateRequest;
import io.spatefs.protocol.wire.DeleteRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.MkdirRequest;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.RenameRequest;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingTable;
import io.spatefs.protocol.wire.SetAttributesRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.InMemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Runs every operation, a handoff and a takeover on two private namenodes over an in-memory store.
 * The first run of each code path loads and links its classes, which would otherwise stall real
 * requests and could outlast the lease.
 */
public final class WarmUp {
  private static final int PARTITION_COUNT = 8;
  private static final int ROUND_COUNT = 4;

  private final RpcClient rpc;
  private final VirtualTimeLoop loop = new VirtualTimeLoop();
  private final List<Namenode> namenodes = new ArrayList<>();
  private final RoutingTable.Builder table = RoutingTable.newBuilder();
  private final List<Status> statuses = new ArrayList<>();

  private WarmUp() {
    Network network =
        new LoopbackNetwork(loop, new Principal("user", List.of("user"), false, false));
    this.rpc = new RpcClient(loop, network);
    InMemoryStore store = new InMemoryStore();
    var options =
        NamenodeOptions.from(
            Settings.DEFAULTS
                .with(Setting.PARTITION_COUNT, PARTITION_COUNT)
                .with(Setting.TRASH_ENABLED, "true"));
    for (String address : List.of("first", "second")) {
      long id = namenodes.size() + 1L;
      Lease lease =
          new PermanentLease(
              loop, LeaseId.newBuilder().setInstanceId(id).setAddress(address).build());
      namenodes.add(
          new Namenode(
              loop,
              network,
              store.createView(loop),
              lease,
              options,
              id,
              address,
              ClusterSecret.generate(),
              AuditLog.DISABLED));
      table
          .addInstances(RoutedInstance.newBuilder().setInstanceId(id).setAddress(address))
          .addRunLengths(PARTITION_COUNT / 2);
    }
    namenodes.forEach(Namenode::start);
  }

  /** Runs on the caller's thread, and returns the status of each operation. */
  public static List<Status> runOperations() {
    return runRounds(round -> round < ROUND_COUNT);
  }

  static List<Status> runRounds(IntPredicate shouldRun) {
    WarmUp warmUp = new WarmUp();
    int round = 0;
    while (shouldRun.test(round)) {
      warmUp.swapPartitions(round);
      warmUp.runRound(round++);
    }
    warmUp.table.removeInstances(1).clearRunOwners().addRunOwners(1).addRunOwners(1);
    warmUp.runRound(round);
    return warmUp.statuses;
  }

  /** The namenodes swap their partitions every second round. */
  private void swapPartitions(int round) {
    int firstOwner = 1 + round / 2 % 2;
    table.clearRunOwners().addRunOwners(firstOwner).addRunOwners(3 - firstOwner);
  }

  private void runRound(int round) {
    table.setVersion(round + 1L);
    for (Namenode namenode : namenodes) {
      namenode.onRoutingTable(table.build());
      namenode.collectLoadReport();
    }
    SpatePath directory = SpatePath.ROOT.resolve(Integer.toString(round));
    SpatePath output = directory.resolve("output");
    SpatePath file = directory.resolve("file");
    List.of(
            createMkdir(directory),
            createMkdir(output),
            createMkdir(output.resolve("empty")),
            createList(output.resolve("empty")),
            createRequest(directory.resolve("temporary"))
                .setCreate(CreateRequest.getDefaultInstance()),
            createRename(directory.resolve("temporary"), file),
            createRequest(file).setStat(NoArguments.getDefaultInstance()),
            createRequest(file).setSetAttributes(SetAttributesRequest.newBuilder().setMode(0600)),
            createList(directory),
            createRename(file, output.resolve("file")),
            createRequest(directory).setDelete(DeleteRequest.newBuilder().setRecursive(true)))
        .forEach(request -> runOperation(request.setAttempt(1 + round % 2)));
  }

  private void runOperation(ClientRequest.Builder request) {
    int sequence = statuses.size();
    // Directories of different sessions are placed by the hashes of their paths.
    request
        .setSessionId(sequence)
        .setSequence(sequence)
        .setTimestampMicros(loop.getWallClockMicros() + sequence);
    if (sequence % 2 == 0) {
      // This cache acknowledges nothing, so the expiry of its lease runs too.
      request.getCacheBuilder().setCacheId(1).setAncestorCount(2);
    }
    rpc.call(
        "first",
        Envelope.newBuilder().setClientRequest(request),
        Duration.ofSeconds(10),
        reply ->
            statuses.add(reply == null ? Status.UNAVAILABLE : reply.getClientReply().getStatus()));
    while (statuses.size() == sequence) {
      loop.runNextTask();
    }
  }

  private static ClientRequest.Builder createMkdir(SpatePath path) {
    return createRequest(path).setMkdir(MkdirRequest.getDefaultInstance());
  }

  private static ClientRequest.Builder createList(SpatePath directory) {
    return createRequest(directory)
        .setList(ListRequest.getDefaultInstance())
        .setPartition(Partitioning.hashDirectory(directory, PARTITION_COUNT));
  }

  private static ClientRequest.Builder createRename(SpatePath source, SpatePath destination) {
    return createRequest(source)
        .setRename(RenameRequest.newBuilder().setDestination(destination.encode()));
  }

  private static ClientRequest.Builder createRequest(SpatePath path) {
    return ClientRequest.newBuilder()
        .setPath(path.encode())
        .setPartition(Partitioning.hashDirectory(path.getParent(), PARTITION_COUNT));
  }
}
