package io.spatefs.simulation.cluster;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.CacheMode;
import io.spatefs.client.cache.MetadataCache;
import io.spatefs.client.cache.TokenIdentity;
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
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process with one session of the production client, which records its operations. */
public final class SimulatedClient {
  private static final long CALL_TIMEOUT_NANOS = 60 * Scheduler.SECOND;

  private final Scheduler scheduler;
  private final List<Operation> history;
  private final int index;
  private final SimulatedProcess process;
  private final Supplier<Session> sessionFactory;
  private final ClientCore core;
  private Session session;
  private @Nullable Caches caches;

  /** The caches of a mount. */
  public record Caches(MetadataCache cache, SimulatedKernel kernel) {}

  SimulatedClient(SimulatedCluster cluster, int index, SimulatedProcess process, ClientMode mode) {
    this.scheduler = cluster.getScheduler();
    this.history = cluster.getHistory();
    this.index = index;
    this.process = process;
    Network network = cluster.getNetwork().attachProcess(process);
    core = new ClientCore(process, network, cluster.getOptions().settings());
    sessionFactory = () -> core.openSession(mode);
    session = sessionFactory.get();
  }

  /** Runs later operations in a new session, whose directories start new groups. */
  public void replaceSession() {
    session = sessionFactory.get();
  }

  /** Makes this client a mount, whose later operations pass through the returned caches. */
  public Caches openCaches(long maxBytes) {
    var token = new TokenIdentity(process.getPrincipal(), Long.MAX_VALUE);
    return openCaches(CacheMode.LEASED, maxBytes, () -> token);
  }

  public Caches openCaches(CacheMode mode, long maxBytes, Supplier<TokenIdentity> token) {
    Caches opened =
        new Caches(
            new MetadataCache(process, core, mode, maxBytes, token),
            new SimulatedKernel(scheduler, process));
    opened.cache.addListener(opened.kernel);
    opened.cache.selectModeByClock();
    caches = opened;
    return opened;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Starts {@code request}. Past its deadline, a mutation of unknown outcome is resumed. */
  public void startOperation(ClientRequest.Builder request, Consumer<ClientReply> callback) {
    if (caches == null || !readIfCached(request.build(), callback)) {
      process.execute(
          () -> new RecordedCall(request.build(), scheduler.getNanos(), callback).start(request));
    }
  }

  /**
   * Runs a mount's {@code request} if one of its caches answers it. A hit has its own thread, so it
   * does not wait for the loop, and can fall between two reads of the clocks there.
   */
  public boolean readIfCached(ClientRequest request, Consumer<ClientReply> callback) {
    Caches opened = Objects.requireNonNull(caches);
    if (!process.isAlive() || process.isMachinePaused()) {
      return false;
    }
    long startNanos = scheduler.getNanos();
    ClientReply reply = opened.kernel.findReply(request);
    CacheAnswer hit = reply == null ? opened.cache.find(request) : null;
    if (reply != null) {
      new RecordedCall(request, startNanos, callback).handleReply(request, reply);
    } else if (hit != null) {
      new RecordedCall(request, startNanos, callback).handleAnswer(hit);
    }
    return reply != null || hit != null;
  }

  /** Runs the simulation until a mount's cache has sent {@code request} and has its answer. */
  public CacheAnswer runUnrecorded(ClientRequest request) {
    List<CacheAnswer> answers = new ArrayList<>();
    process.execute(
        () -> Objects.requireNonNull(caches).cache.execute(session, request, answers::add));
    scheduler.runUntil(() -> !answers.isEmpty(), CALL_TIMEOUT_NANOS);
    return answers.getFirst();
  }

  /** Starts a request that the model of the history checker lacks. */
  public void startUnrecorded(ClientRequest.Builder request, Consumer<ClientReply> callback) {
    process.execute(() -> session.execute(request, _ -> {}, (_, reply) -> callback.accept(reply)));
  }

  /** Runs the simulation until the mutation of {@code attempt} has been resumed. */
  public void resumeUnrecorded(ClientRequest attempt) {
    List<ClientReply> replies = new ArrayList<>();
    process.execute(() -> session.resume(attempt, replies::add));
    scheduler.runUntil(() -> !replies.isEmpty(), CALL_TIMEOUT_NANOS);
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

    RecordedCall(ClientRequest request, long startNanos, Consumer<ClientReply> callback) {
      this.callback = callback;
      started = new Operation(index, process.getPrincipal(), request, null, startNanos, startNanos);
      history.add(started);
    }

    void start(ClientRequest.Builder request) {
      if (caches == null) {
        session.execute(request, _ -> {}, (call, reply) -> handleReply(call.getRequest(), reply));
      } else {
        caches.cache.execute(session, request.build(), this::handleAnswer);
      }
    }

    void handleAnswer(CacheAnswer answer) {
      Objects.requireNonNull(caches).kernel.addAnswer(started.request(), answer);
      handleReply(answer.getRequest(), answer.getStoredReply());
    }

    void handleReply(ClientRequest lastAttempt, ClientReply reply) {
      // A namenode's "unknown" has a timestamp and is final: the outcome has expired.
      if (reply.getStatus() == Status.OUTCOME_UNKNOWN && reply.getTimestampMicros() == 0) {
        Call[] call = new Call[1];
        call[0] = session.resume(lastAttempt, next -> handleReply(call[0].getRequest(), next));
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
