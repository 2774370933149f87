package io.spatefs.chaos.load;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.CacheMode;
import io.spatefs.client.cache.MetadataCache;
import io.spatefs.client.cache.TokenIdentity;
import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A client on its own event loop, whose blocking calls return entries of a history. */
public final class RecordingClient implements AutoCloseable {
  private static final int SESSION_COUNT = 32;
  private static final int SESSIONS_PER_LIGHT_SESSION = 4;

  private final Settings settings;
  private final TokenIdentity identity;
  private final NettyRuntime runtime;
  private final PartitionedNetwork network;
  private final AtomicInteger callCount = new AtomicInteger();
  private volatile Incarnation incarnation;

  /** All the state that the crash of a client process would lose. */
  private record Incarnation(
      int number, ClientCore core, MetadataCache cache, List<Session> sessions) {}

  public RecordingClient(Settings settings, Token token) {
    this.settings = settings;
    identity = TokenIdentity.of(token);
    NettyRuntime newRuntime = NettyRuntime.createClient(settings, token);
    runtime = newRuntime;
    network = new PartitionedNetwork(newRuntime);
    incarnation = runtime.callAndWait(() -> createIncarnation(0, newRuntime));
  }

  private Incarnation createIncarnation(int number, NettyRuntime loop) {
    ClientCore core = new ClientCore(loop, network, settings);
    MetadataCache cache =
        new MetadataCache(
            loop,
            core,
            CacheMode.getConfigured(settings),
            MetadataCache.getConfiguredBytes(settings),
            () -> identity);
    List<Session> sessions = new ArrayList<>();
    for (int index = 0; index < SESSION_COUNT; index++) {
      sessions.add(
          core.openSession(
              index % SESSIONS_PER_LIGHT_SESSION == 0 ? ClientMode.LIGHT : ClientMode.DIRECT));
    }
    return new Incarnation(number, core, cache, sessions);
  }

  /** Runs {@code builder} on the next session. The reply is null if there was no outcome. */
  public Operation execute(ClientRequest.Builder builder) {
    ClientRequest request = builder.build();
    int sessionIndex = Math.floorMod(callCount.getAndIncrement(), SESSION_COUNT);
    long startNanos = System.nanoTime();
    var result = new CompletableFuture<Operation>();
    Consumer<ClientReply> callback =
        reply ->
            result.complete(
                new Operation(
                    sessionIndex,
                    identity.principal(),
                    request,
                    reply,
                    startNanos,
                    System.nanoTime()));
    CacheAnswer hit = incarnation.cache.find(request);
    if (hit != null) {
      callback.accept(hit.getStoredReply());
    } else {
      runtime.execute(() -> startCall(sessionIndex, request, false, callback));
    }
    return result.join();
  }

  public long getCacheHitCount() {
    return incarnation.cache.getStatistics().hitCount();
  }

  private void startCall(
      int sessionIndex, ClientRequest request, boolean resumed, Consumer<ClientReply> callback) {
    Incarnation sender = incarnation;
    Session session = sender.sessions.get(sessionIndex);
    BiConsumer<ClientRequest, ClientReply> handler =
        (lastAttempt, reply) -> {
          if (sender.number == incarnation.number) {
            callback.accept(reply);
          } else if (reply.getStatus() == Status.OUTCOME_UNKNOWN) {
            startCall(sessionIndex, lastAttempt, true, callback);
          } else {
            startCall(sessionIndex, lastAttempt.toBuilder().clearCache().build(), false, callback);
          }
        };
    if (resumed) {
      Call[] call = new Call[1];
      call[0] = session.resume(request, reply -> handler.accept(call[0].getRequest(), reply));
    } else {
      sender.cache.execute(
          session, request, answer -> handler.accept(answer.getRequest(), answer.getStoredReply()));
    }
  }

  /** Drops every connection and session. New sessions resume the calls that were in flight. */
  public void crashAndRestart() {
    runtime.runAndWait(
        () -> {
          Incarnation crashed = incarnation;
          incarnation = createIncarnation(crashed.number + 1, runtime);
          crashed.core.close();
        });
  }

  /** Starts or ends a network partition between this client and {@code address}. */
  void setPartitioned(String address, boolean partitioned) {
    runtime.runAndWait(() -> network.setPartitioned(address, partitioned));
  }

  /** Blocks the event loop, and the caller, for {@code duration}. */
  public void freezeFor(Duration duration) {
    runtime.runAndWait(() -> Tasks.sleepFor(duration));
  }

  @Override
  public void close() {
    incarnation.cache.close();
    runtime.close();
  }
}
