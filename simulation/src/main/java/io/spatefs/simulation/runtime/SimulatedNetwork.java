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
  private final List<Cut> cuts = new ArrayList<>();
  private LinkFaults faults;
  private Interceptor interceptor = (_, _) -> false;

  /** Sees each message as it leaves its sender. */
  public interface Interceptor {
    /** Returns true to take {@code envelope} out of the network. */
    boolean interceptMessage(SimulatedConnection sender, Envelope envelope);
  }

  private record Listener(SimulatedProcess process, Network.Handler handler) {}

  private record Cut(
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

  /** Cuts one direction. Messages are lost if {@code lossy}, else they arrive after the cut. */
  public void cutLinks(
      Predicate<SimulatedProcess> senders,
      Predicate<SimulatedProcess> receivers,
      long durationNanos,
      boolean lossy) {
    Cut cut = new Cut(senders, receivers, scheduler.getNanos() + durationNanos, lossy);
    cuts.add(cut);
    scheduler.schedule(durationNanos, () -> cuts.remove(cut));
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
    Cut cut = findCut(sender.getProcess(), receiver.getProcess());
    if (interceptor.interceptMessage(sender, envelope)
        || (cut != null && cut.lossy)
        || scheduler.drawBoolean(faults.lossProbability())) {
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
    Cut cut = findCut(sender, receiver);
    return faults.drawDelayNanos(scheduler)
        + (cut == null ? 0 : cut.endNanos - scheduler.getNanos());
  }

  private @Nullable Cut findCut(SimulatedProcess sender, SimulatedProcess receiver) {
    for (Cut cut : cuts) {
      if (cut.senders.test(sender) && cut.receivers.test(receiver)) {
        return cut;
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
