package io.spatefs.chaos.load;

import io.spatefs.chaos.history.Operation;
import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A client on its own event loop, whose blocking calls return entries of a history. */
public final class RecordingClient implements AutoCloseable {
  private static final int SESSION_COUNT = 32;
  private static final int SESSIONS_PER_LIGHT_SESSION = 4;

  private final Settings settings;
  private final Principal principal;
  private final NettyRuntime runtime;
  private final AtomicInteger callCount = new AtomicInteger();
  private volatile Incarnation incarnation;

  /** All the state that the crash of a client process would lose. */
  private record Incarnation(int number, ClientCore core, List<Session> sessions) {}

  public RecordingClient(Settings settings, Token token) {
    this.settings = settings;
    principal = token.getPrincipal();
    NettyRuntime newRuntime = NettyRuntime.createClient(settings, token);
    runtime = newRuntime;
    incarnation = runtime.callAndWait(() -> createIncarnation(0, newRuntime, settings));
  }

  private static Incarnation createIncarnation(
      int number, NettyRuntime runtime, Settings settings) {
    ClientCore core = new ClientCore(runtime, runtime, settings);
    List<Session> sessions = new ArrayList<>();
    for (int index = 0; index < SESSION_COUNT; index++) {
      sessions.add(
          core.openSession(
              index % SESSIONS_PER_LIGHT_SESSION == 0 ? ClientMode.LIGHT : ClientMode.DIRECT));
    }
    return new Incarnation(number, core, sessions);
  }

  /** Runs {@code builder} on the next session. The reply is null if there was no outcome. */
  public Operation execute(ClientRequest.Builder builder) {
    ClientRequest request = builder.build();
    int sessionIndex = Math.floorMod(callCount.getAndIncrement(), SESSION_COUNT);
    long startNanos = System.nanoTime();
    var result = new CompletableFuture<Operation>();
    runtime.execute(
        () ->
            startCall(
                sessionIndex,
                (session, callback) -> session.execute(builder, callback),
                reply ->
                    result.complete(
                        new Operation(
                            sessionIndex,
                            principal,
                            request,
                            reply,
                            startNanos,
                            System.nanoTime()))));
    return result.join();
  }

  private void startCall(
      int sessionIndex,
      BiFunction<Session, Consumer<ClientReply>, Call> starter,
      Consumer<ClientReply> callback) {
    int number = incarnation.number;
    Call[] call = new Call[1];
    call[0] =
        starter.apply(
            incarnation.sessions.get(sessionIndex),
            reply -> {
              if (number == incarnation.number) {
                callback.accept(reply);
              } else if (reply.getStatus() == Status.OUTCOME_UNKNOWN) {
                startCall(
                    sessionIndex,
                    (session, next) -> session.resume(call[0].getRequest(), next),
                    callback);
              } else {
                startCall(
                    sessionIndex,
                    (session, next) -> session.execute(call[0].getRequest().toBuilder(), next),
                    callback);
              }
            });
  }

  /** Drops every connection and session. New sessions resume the calls that were in flight. */
  public void crashAndRestart() {
    runtime.runAndWait(
        () -> {
          Incarnation crashed = incarnation;
          incarnation = createIncarnation(crashed.number + 1, runtime, settings);
          crashed.core.close();
        });
  }

  /** Blocks the event loop, and the caller, for {@code duration}. */
  public void freezeFor(Duration duration) {
    runtime.runAndWait(() -> Tasks.sleepFor(duration));
  }

  @Override
  public void close() {
    runtime.close();
  }
}
