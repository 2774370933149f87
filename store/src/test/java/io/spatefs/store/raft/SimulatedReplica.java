package io.spatefs.store.raft;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One run of a replica's process, from its start to its crash. */
final class SimulatedReplica implements RaftNode.Host, StateMachine, SnapshotStorage {
  private final RaftSimulation simulation;
  private final VirtualTimeLoop loop;
  private final StoreMember member;
  private final SimulatedDisk disk;
  private final RecoveryGate gate;
  private final NavigableMap<Long, ByteString> commands = new TreeMap<>();
  private final Map<Workers.Kind, Long> busyUntilNanos = new EnumMap<>(Workers.Kind.class);
  private final RaftNode node;
  private Map<Long, ByteString> writtenCommands = Map.of();
  private boolean alive = true;

  SimulatedReplica(
      RaftSimulation simulation,
      StoreMember member,
      SimulatedDisk disk,
      List<StoreMember> initialVoters)
      throws IOException {
    this.simulation = simulation;
    this.loop = simulation.getLoop();
    this.member = member;
    this.disk = disk;
    gate = new RecoveryGate(member);
    node =
        new RaftNode(
            member,
            loop,
            RaftSimulation.TIMING,
            new RaftNode.Storage(disk, disk, this, initialVoters),
            this,
            gate,
            this);
    node.setLeadershipListener(() -> simulation.checkLeadership(this));
    repeatWhileAlive(Timing.TICK, node::handleTick);
    repeatWhileAlive(
        RaftSimulation.TIMING.getHeartbeatInterval(), () -> simulation.sendHeartbeats(this));
    repeatWhileAlive(Duration.ofMillis(50), () -> simulation.pollStatuses(this, gate));
  }

  private void repeatWhileAlive(Duration interval, Runnable task) {
    runIfAlive(
        interval.plusNanos(loop.getRandom().nextInt(1_000_000)),
        () -> {
          task.run();
          repeatWhileAlive(interval, task);
        });
  }

  void runIfAlive(Duration delay, Runnable task) {
    loop.schedule(
        delay,
        () -> {
          if (alive) {
            task.run();
          }
        });
  }

  StoreMember getMember() {
    return member;
  }

  RaftNode getNode() {
    return node;
  }

  Map<Long, ByteString> getCommands() {
    return commands;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isInService() {
    return alive && node.isRecovered();
  }

  /** Loses the writes that have not run yet. */
  void crash() {
    alive = false;
    node.stop();
  }

  @Override
  public Executor getExecutor(Workers.Kind kind) {
    return task -> {
      long nowNanos = loop.getMonotonicNanos();
      long endNanos =
          Math.max(nowNanos, busyUntilNanos.getOrDefault(kind, 0L))
              + simulation.drawDelay().toNanos();
      busyUntilNanos.put(kind, endNanos);
      runIfAlive(Duration.ofNanos(endNanos - nowNanos), task);
    };
  }

  @Override
  public void sendRequest(RaftMessage.Builder builder) {
    RaftMessage request = builder.build();
    SimulatedReplica receiver = simulation.getReplica(request.getReceiver());
    simulation.deliverMessage(
        this,
        receiver,
        () ->
            receiver.node.handleRequest(
                request,
                response ->
                    simulation.deliverMessage(
                        receiver, this, () -> node.handleResponse(response))));
  }

  @Override
  public void onFailure(Throwable cause) {
    if (!(cause instanceof IOException)) {
      throw new AssertionError(cause);
    }
    alive = false;
  }

  @Override
  public void applyEntry(long index, ByteString data, @Nullable Proposal proposal) {
    Verify.verify(
        commands.isEmpty() || commands.lastKey() < index, "entry %s is applied twice", index);
    commands.put(index, data);
    simulation.checkCommand(index, data);
  }

  @Override
  public SnapshotWriter prepareSnapshot(long index) {
    Map<Long, ByteString> copy = new TreeMap<>(commands);
    return _ -> {
      writtenCommands = copy;
      return "";
    };
  }

  @Override
  public void loadSnapshot(long index, List<Path> files) {
    commands.clear();
    commands.putAll(disk.getSnapshot().commands());
  }

  @Override
  public void loadSnapshot(StateMachine stateMachine) throws IOException {
    stateMachine.loadSnapshot(getPosition().getIndex(), List.of());
  }

  @Override
  public SnapshotManifest.Position getPosition() {
    return disk.getSnapshot().position();
  }

  @Override
  public void saveSnapshot(SnapshotManifest.Position position, SnapshotWriter writer)
      throws IOException {
    writer.writeFiles(Path.of(""));
    disk.writeSnapshot(new SimulatedDisk.Snapshot(position, writtenCommands));
  }

  @Override
  public boolean downloadSnapshot(StoreMember source, long minIndex) throws IOException {
    SimulatedDisk.Snapshot snapshot = simulation.getReplica(source).disk.getSnapshot();
    if (snapshot.position().getIndex() < minIndex) {
      return false;
    }
    simulation.countEvent(RaftSimulation.Event.SNAPSHOT_DOWNLOAD);
    disk.writeSnapshot(snapshot);
    return true;
  }
}
