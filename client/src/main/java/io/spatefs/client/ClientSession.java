package io.spatefs.client;

import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.Credentials;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A {@link Session} that any thread can use, shared by the views of one client. */
final class ClientSession {
  private final NettyRuntime runtime;
  private final boolean ownsRuntime;
  private final Supplier<Credentials> credentials;
  private final ClientCore core;
  private final Session session;
  private boolean closed;

  ClientSession(
      NettyRuntime runtime,
      boolean ownsRuntime,
      Settings settings,
      Supplier<Credentials> credentials) {
    this.credentials = credentials;
    this.runtime = runtime;
    this.ownsRuntime = ownsRuntime;
    ClientMode mode = ClientMode.getConfigured(settings);
    ClientCore newCore =
        runtime.callAndWait(
            () -> new ClientCore(runtime, runtime.createNetwork(credentials), settings));
    core = newCore;
    session = runtime.callAndWait(() -> newCore.openSession(mode));
  }

  Principal getPrincipal() {
    return credentials.get().getPrincipal();
  }

  boolean isInEventLoop() {
    return runtime.isInEventLoop();
  }

  CompletableFuture<ClientReply> execute(ClientRequest request) {
    return submitCall(callback -> session.execute(request.toBuilder(), callback));
  }

  CompletableFuture<ClientReply> resume(ClientRequest request) {
    return submitCall(callback -> session.resume(request, callback));
  }

  CompletableFuture<ClientReply> mkdirs(SpatePath path, int mode) {
    return submit(
        result ->
            session.mkdirs(
                path,
                mode,
                reply ->
                    completeFuture(
                        result,
                        reply,
                        () -> SpateException.create("mkdirs " + path, reply, null))));
  }

  void close() {
    synchronized (this) {
      closed = true;
      runtime.execute(core::close);
    }
    if (ownsRuntime) {
      runtime.close();
    }
  }

  private CompletableFuture<ClientReply> submitCall(Function<Consumer<ClientReply>, Call> starter) {
    return submit(
        result -> {
          Call[] call = new Call[1];
          call[0] =
              starter.apply(
                  reply ->
                      completeFuture(
                          result, reply, () -> createException(call[0].getRequest(), reply)));
        });
  }

  private static SpateException createException(ClientRequest request, ClientReply reply) {
    String subject =
        SpateException.formatConstant(request.getOperationCase())
            + " "
            + request.getPath().toStringUtf8();
    if (request.hasRename() || request.hasLink()) {
      subject += " to " + ClientRequests.getDestination(request).toStringUtf8();
    }
    return SpateException.create(subject, reply, request);
  }

  private static void completeFuture(
      CompletableFuture<ClientReply> result, ClientReply reply, Supplier<SpateException> failure) {
    if (reply.getStatus() == Status.OK) {
      result.complete(reply);
    } else {
      result.completeExceptionally(failure.get());
    }
  }

  /** Synchronized with {@link #close}, so that no task is queued behind the end of the loop. */
  private synchronized CompletableFuture<ClientReply> submit(
      Consumer<CompletableFuture<ClientReply>> operation) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    var result = new CompletableFuture<ClientReply>();
    runtime.execute(
        () -> {
          try {
            operation.accept(result);
          } catch (IllegalArgumentException e) {
            result.completeExceptionally(Futures.createInvalidPathException(e));
          }
        });
    return result;
  }
}
