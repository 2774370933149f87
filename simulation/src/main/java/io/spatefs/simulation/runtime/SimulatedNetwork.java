package io.spatefs.simulation.runtime;

import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects processes, and delays, loses and duplicates their messages. */
public final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final Map<SimulatedProcess, Set<SimulatedConnection>> connections = new HashMap<>();
  private final List<NetworkPartition> networkPartitions = new ArrayList<>();
  private LinkFaults faults;
  private Interceptor interceptor = (_, _) -> false;

  /** Sees each message as it leaves its sender. */
  public interface Interceptor {
    /** Returns true to take {@code envelope} out of the network. */
    boolean interceptMessage(SimulatedConnection sender, Envelope envelope);
  }

  private record Listener(SimulatedProcess process, Network.Handler handler) {}

  private record NetworkPartition(
      Predicate<SimulatedProcess> senders,
      Predicate<SimulatedProcess> receivers,
      long endNanos,
      boolean lossy) {}

  public SimulatedNetwork(Scheduler scheduler, LinkFaults faults) {
    this.scheduler = scheduler;
    this.faults = faults;
  }

  /** Returns whether {@code envelope} is a client's attempt, which is delivered at most once. */
  public static boolean isAttempt(Envelope envelope) {
    return envelope.hasClientRequest() || envelope.getPeer().getRequest().hasRelayed();
  }

  /** Returns the network interface of {@code process}. */
  public Network attachProcess(SimulatedProcess process) {
    connections.put(process, new LinkedHashSet<>());
    process.addCrashListener(
        () -> listConnections(process).forEach(SimulatedConnection::sendClose));
    return new Network() {
      @Override
      public Connection connect(String address, Handler handler) {
        return openConnection(process, address, handler);
      }

      @Override
      public void listen(String address, Handler handler) {
        if (process.isAlive()) {
          listeners.put(address, new Listener(process, handler));
        }
      }
    };
  }

  public void setFaults(LinkFaults faults) {
    this.faults = faults;
  }

  public void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /**
   * Partitions one direction. Messages are lost if {@code lossy}, else they arrive after the
   * network partition.
   */
  public void partitionLinks(
      Predicate<SimulatedProcess> senders,
      Predicate<SimulatedProcess> receivers,
      long durationNanos,
      boolean lossy) {
    NetworkPartition networkPartition =
        new NetworkPartition(senders, receivers, scheduler.getNanos() + durationNanos, lossy);
    networkPartitions.add(networkPartition);
    scheduler.schedule(durationNanos, () -> networkPartitions.remove(networkPartition));
  }

  /** Returns the open, accepted connections of {@code process}. */
  public List<SimulatedConnection> listConnections(SimulatedProcess process) {
    return List.copyOf(getConnections(process));
  }

  void removeConnection(SimulatedConnection connection) {
    getConnections(connection.getProcess()).remove(connection);
  }

  void transmitMessage(SimulatedConnection sender, Envelope envelope) {
    SimulatedConnection receiver = sender.getPeer();
    NetworkPartition networkPartition =
        findNetworkPartition(sender.getProcess(), receiver.getProcess());
    if (interceptor.interceptMessage(sender, envelope)
        // The store client resends what an open connection has lost only after 15 s.
        || (!envelope.hasStore()
            && ((networkPartition != null && networkPartition.lossy)
                || scheduler.drawBoolean(faults.lossProbability())))) {
      scheduler.traceEvent(
          () ->
              "FAULT withheld: %s -> %s %s"
                  .formatted(
                      sender.getProcess(),
                      receiver.getProcess(),
                      TraceFormat.formatMessage(envelope)));
      return;
    }
    boolean duplicated =
        !isAttempt(envelope) && scheduler.drawBoolean(faults.duplicateProbability());
    receiver.scheduleArrival(
        drawDelayNanos(sender.getProcess(), receiver.getProcess()),
        () -> {
          receiver.receiveMessage(envelope);
          if (duplicated) {
            scheduler.schedule(
                scheduler.drawNanos(faults.latencyNanos(), Scheduler.SECOND),
                () -> receiver.injectMessage(envelope));
          }
        });
  }

  long drawDelayNanos(SimulatedProcess sender, SimulatedProcess receiver) {
    NetworkPartition networkPartition = findNetworkPartition(sender, receiver);
    return faults.drawDelayNanos(scheduler)
        + (networkPartition == null ? 0 : networkPartition.endNanos - scheduler.getNanos());
  }

  private @Nullable NetworkPartition findNetworkPartition(
      SimulatedProcess sender, SimulatedProcess receiver) {
    for (NetworkPartition networkPartition : networkPartitions) {
      if (networkPartition.senders.test(sender) && networkPartition.receivers.test(receiver)) {
        return networkPartition;
      }
    }
    return null;
  }

  private Set<SimulatedConnection> getConnections(SimulatedProcess process) {
    return Objects.requireNonNull(connections.get(process));
  }

  private Connection openConnection(
      SimulatedProcess process, String address, Network.Handler handler) {
    SimulatedConnection initiator = new SimulatedConnection(this, scheduler, process, handler);
    Listener listener = listeners.get(address);
    if (listener == null || !listener.process.isAlive()) {
      initiator.scheduleArrival(2 * faults.drawDelayNanos(scheduler), initiator::receiveClose);
      return initiator;
    }
    var acceptor = new SimulatedConnection(this, scheduler, listener.process, listener.handler);
    long handshakeNanos = 4 * faults.latencyNanos();
    acceptor.acceptFrom(initiator, handshakeNanos + drawDelayNanos(process, listener.process));
    getConnections(process).add(initiator);
    getConnections(listener.process).add(acceptor);
    return initiator;
  }
}
