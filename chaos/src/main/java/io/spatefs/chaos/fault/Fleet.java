package io.spatefs.chaos.fault;

import io.spatefs.chaos.load.Tasks;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.InstanceState;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.RoutingTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Observes and signals namenode instances through the coordinators and invokers. */
public final class Fleet implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int SIGNAL_PARALLELISM = 1_000;

  private final ControlClient control;
  private final UndoLog undoLog = new UndoLog();
  private final NettyRuntime runtime;
  private final RpcClient rpc;
  private final List<String> coordinatorAddresses;

  public Fleet(Settings settings) {
    coordinatorAddresses = settings.getAddresses(Setting.COORDINATOR_ADDRESSES);
    control = new ControlClient(settings, ControlClient.SHORT_TIMEOUT);
    runtime = NettyRuntime.createOperator(settings);
    rpc = new RpcClient(runtime, runtime);
  }

  public UndoLog getUndoLog() {
    return undoLog;
  }

  /** Includes the new instances that have no partitions yet. */
  public int countActiveInstances() throws IOException {
    return (int)
        control.getStatus().getInstancesList().stream()
            .filter(instance -> instance.getState() == InstanceState.ACTIVE)
            .count();
  }

  /** Returns the instances that hold a lease and own partitions. */
  public List<InstanceStatus> listServingInstances() throws IOException {
    return control.getStatus().getInstancesList().stream()
        .filter(
            instance ->
                instance.getState() == InstanceState.ACTIVE
                    && instance.getReport().getOwnedPartitionCount() > 0)
        .toList();
  }

  /**
   * Returns the ids of up to {@code count} random serving instances, none of {@code excludedIds}.
   */
  public List<Long> drawInstanceIds(int count, Collection<Long> excludedIds, RandomGenerator random)
      throws IOException {
    List<Long> ids =
        new ArrayList<>(
            listServingInstances().stream().map(InstanceStatus::getInstanceId).toList());
    ids.removeAll(excludedIds);
    Collections.shuffle(ids, random);
    return ids.subList(0, Math.min(count, ids.size()));
  }

  /** Like {@link #drawInstanceIds}, but waits until there are {@code count} such instances. */
  public List<Long> awaitInstanceIds(
      int count, Collection<Long> excludedIds, RandomGenerator random) throws IOException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (true) {
      List<Long> ids = drawInstanceIds(count, excludedIds, random);
      if (ids.size() == count) {
        return ids;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "found %d eligible serving instances after %d s; expected %d"
                .formatted(ids.size(), RECOVERY_TIMEOUT.toSeconds(), count));
      }
      Tasks.sleepFor(POLL_INTERVAL);
    }
  }

  /** Returns the instance that owns the children of {@code directory}. */
  public RoutedInstance findOwner(Attributes directory) throws IOException {
    for (String address : coordinatorAddresses) {
      var table = new CompletableFuture<RoutingTable>();
      runtime.execute(
          () ->
              rpc.call(
                  address,
                  Envelope.newBuilder().setRoutingRequest(RoutingRequest.getDefaultInstance()),
                  CALL_TIMEOUT,
                  reply ->
                      table.complete(
                          reply == null
                              ? RoutingTable.getDefaultInstance()
                              : reply.getRoutingReply().getTable())));
      RoutedInstance owner = new RoutingView(table.join()).getOwner(directory.getChildPartition());
      if (owner != null) {
        return owner;
      }
    }
    throw new IOException(
        "no coordinator names an owner of partition " + directory.getChildPartition());
  }

  public void killInstances(List<Long> instanceIds) throws IOException {
    requireDelivery(signalInstances(instanceIds, InstanceSignal.KILL));
  }

  /** Freezes the instances until the result is closed. */
  public UndoLog.Entry freezeInstances(List<Long> instanceIds) throws IOException {
    UndoLog.Entry undo = undoLog.addEntry(() -> signalInstances(instanceIds, InstanceSignal.CONT));
    requireDelivery(signalInstances(instanceIds, InstanceSignal.STOP));
    return undo;
  }

  /** Fixes the size of the fleet until the result is closed. */
  public UndoLog.Entry fixSize(int instanceCount) throws IOException {
    FleetStatus previous = control.getStatus();
    UndoLog.Entry undo =
        undoLog.addEntry(
            previous.getLimitsOverridden()
                ? () ->
                    control.overrideLimits(
                        previous.getLimits().getMinInstances(),
                        previous.getLimits().getMaxInstances())
                : control::restoreLimits);
    changeFixedSize(instanceCount);
    return undo;
  }

  /** Changes the size while {@link #fixSize} is in effect. */
  public void changeFixedSize(int instanceCount) throws IOException {
    control.overrideLimits(instanceCount, instanceCount);
  }

  private static void requireDelivery(int deliveredCount) throws IOException {
    if (deliveredCount == 0) {
      throw new IOException("no instance received the signal");
    }
  }

  private int signalInstances(List<Long> instanceIds, InstanceSignal signal) throws IOException {
    AtomicInteger deliveredCount = new AtomicInteger();
    try {
      Tasks.runAll(
          instanceIds.size(),
          SIGNAL_PARALLELISM,
          index -> {
            try {
              deliveredCount.addAndGet(
                  control.signalInstance(instanceIds.get(index), signal) ? 1 : 0);
            } catch (IOException e) {
              throw new CompletionException(e);
            }
          });
    } catch (CompletionException e) {
      throw new IOException("cannot send " + signal + ": " + e.getCause(), e);
    }
    return deliveredCount.get();
  }

  @Override
  public void close() {
    undoLog.close();
    control.close();
    runtime.close();
  }
}
