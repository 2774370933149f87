package io.spatefs.simulation.cluster;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.runtime.Scheduler;
import io.spatefs.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A process with one session of the production client, which records its operations. */
public final class SimulatedClient {
  private static final long CALL_TIMEOUT_NANOS = 60 * Scheduler.SECOND;

  private final Scheduler scheduler;
  private final List<Operation> history;
  private final int index;
  private final SimulatedProcess process;
  private final Supplier<Session> sessionFactory;
  private Session session;

  SimulatedClient(SimulatedCluster cluster, int index, SimulatedProcess process, ClientMode mode) {
    this.scheduler = cluster.getScheduler();
    this.history = cluster.getHistory();
    this.index = index;
    this.process = process;
    Network network = cluster.getNetwork().attachProcess(process);
    ClientCore core = new ClientCore(process, network, cluster.getOptions().settings());
    sessionFactory = () -> core.openSession(mode);
    session = sessionFactory.get();
  }

  /** Runs later operations in a new session, whose directories start new groups. */
  public void replaceSession() {
    session = sessionFactory.get();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Starts {@code request}. Past its deadline, a mutation of unknown outcome is resumed. */
  public void startOperation(ClientRequest.Builder request, Consumer<ClientReply> callback) {
    process.execute(() -> new RecordedCall(request, callback));
  }

  /** Runs the simulation until {@code request} has an outcome. */
  public ClientReply runOperation(ClientRequest.Builder request) {
    long deadlineNanos = scheduler.getNanos() + CALL_TIMEOUT_NANOS;
    while (true) {
      List<ClientReply> replies = new ArrayList<>();
      startOperation(request.clone(), replies::add);
      if (!scheduler.runUntil(() -> !replies.isEmpty(), deadlineNanos - scheduler.getNanos())) {
        throw new AssertionError("no progress: " + process + " has no outcome for " + request);
      }
      if (replies.getFirst().getStatus() != Status.UNAVAILABLE) {
        return replies.getFirst();
      }
    }
  }

  private final class RecordedCall {
    private final Operation started;
    private final Consumer<ClientReply> callback;
    private Call call;

    RecordedCall(ClientRequest.Builder request, Consumer<ClientReply> callback) {
      this.callback = callback;
      long nowNanos = scheduler.getNanos();
      started =
          new Operation(index, process.getPrincipal(), request.build(), null, nowNanos, nowNanos);
      history.add(started);
      call = session.execute(request, this::handleReply);
    }

    private void handleReply(ClientReply reply) {
      // A namenode's "unknown" has a timestamp and is final: the outcome has expired.
      if (reply.getStatus() == Status.OUTCOME_UNKNOWN && reply.getTimestampMicros() == 0) {
        call = session.resume(call.getRequest(), this::handleReply);
        return;
      }
      history.remove(history.lastIndexOf(started));
      // "Unavailable" promises no effect, so the history must be valid without the operation.
      if (reply.getStatus() != Status.UNAVAILABLE) {
        Operation ended =
            new Operation(
                index,
                started.caller(),
                started.request(),
                reply,
                started.startNanos(),
                scheduler.getNanos());
        scheduler.traceEvent(() -> "OPERATION " + ended);
        history.add(ended);
      }
      callback.accept(reply);
    }
  }
}
