package io.spatefs.client;

import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.Credentials;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.OperationType;
import io.spatefs.protocol.wire.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe asynchronous client. {@link SpateClient} documents the operations. Futures fail
 * with a {@link SpateException} and complete on the event loop, so their callbacks must not block.
 */
public final class AsyncSpateClient implements AutoCloseable {
  private final NettyRuntime runtime;
  private final boolean ownsRuntime;
  private final Supplier<Credentials> credentials;
  private final ClientCore core;
  private final Session session;
  private boolean closed;

  private AsyncSpateClient(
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

  /** Creates a client with its own thread. Connections are opened by the first operation. */
  public static AsyncSpateClient connect(Settings settings) {
    NettyRuntime runtime = NettyRuntime.createClient(settings);
    try {
      return new AsyncSpateClient(runtime, true, settings, runtime::getCredentials);
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /** Creates a client on a shared {@code runtime}, which must stay open as long as the client. */
  public static AsyncSpateClient connect(Settings settings, NettyRuntime runtime) {
    return new AsyncSpateClient(runtime, false, settings, runtime::getCredentials);
  }

  /** Like {@link #connect(Settings, NettyRuntime)}, as the user of {@code token}. */
  public static AsyncSpateClient connect(Settings settings, NettyRuntime runtime, Token token) {
    return new AsyncSpateClient(runtime, false, settings, () -> token);
  }

  /** Returns the identity that this client's credentials claim, without contacting a server. */
  public Principal getPrincipal() {
    return credentials.get().getPrincipal();
  }

  public CompletableFuture<Attributes> stat(String path) {
    return requestAttributes(path, Requests::stat);
  }

  public CompletableFuture<ListingPage> listPage(
      String directory, int limit, @Nullable ListingPage previous) {
    return executeOnPath(
            directory,
            parsed ->
                execute(
                    previous == null
                        ? Requests.list(parsed, limit)
                        : Requests.listAfter(parsed, limit, previous)))
        .thenApply(reply -> Messages.parse(ListingPage.parser(), reply.getPage()));
  }

  public CompletableFuture<Attributes> create(String path, int mode, boolean replace) {
    return requestAttributes(path, parsed -> Requests.create(parsed, mode, replace));
  }

  public CompletableFuture<Attributes> mkdir(String path, int mode) {
    return requestAttributes(path, parsed -> Requests.mkdir(parsed, mode));
  }

  public CompletableFuture<Attributes> mkdirs(String path, int mode) {
    return executeOnPath(
            path,
            parsed ->
                submit(
                    result ->
                        session.mkdirs(
                            parsed,
                            mode,
                            reply ->
                                completeFuture(
                                    result,
                                    reply,
                                    () -> SpateException.create("mkdirs " + path, reply, null)))))
        .thenApply(AsyncSpateClient::decodeAttributes);
  }

  public CompletableFuture<Attributes> createSymlink(String path, String target) {
    return requestAttributes(path, parsed -> Requests.createSymlink(parsed, target));
  }

  public CompletableFuture<String> readSymlink(String path) {
    return stat(path)
        .thenCompose(
            attributes ->
                attributes.getType() == EntryType.SYMLINK
                    ? CompletableFuture.completedFuture(attributes.getSymlinkTarget())
                    : CompletableFuture.failedFuture(
                        new OperationFailedException(
                            Status.INVALID_ARGUMENT, path + " is not a symbolic link")));
  }

  public CompletableFuture<Attributes> rename(String source, String destination, boolean replace) {
    return requestAttributes(
        source, parsed -> Requests.rename(parsed, SpatePath.parse(destination), replace));
  }

  public CompletableFuture<Attributes> delete(String path, boolean recursive) {
    return requestAttributes(path, parsed -> Requests.delete(parsed, recursive));
  }

  public CompletableFuture<Attributes> setAttributes(String path, AttributeChanges changes) {
    return requestAttributes(path, changes::createRequest);
  }

  public CompletableFuture<Long> getChildChangeMicros(String directory) {
    return executeOnPath(directory, parsed -> execute(Requests.getChildChangeTime(parsed)))
        .thenApply(ClientReply::getChildChangeMicros);
  }

  public CompletableFuture<ClientReply> execute(ClientRequest.Builder request) {
    ClientRequest.Builder copy = request.clone();
    return submitCall(callback -> session.execute(copy, callback));
  }

  public CompletableFuture<ClientReply> resume(ClientRequest request) {
    return submitCall(callback -> session.resume(request, callback));
  }

  /** Fails the unfinished operations and closes the connections. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      runtime.execute(core::close);
    }
    if (ownsRuntime) {
      runtime.close();
    }
  }

  boolean isInEventLoop() {
    return runtime.isInEventLoop();
  }

  private CompletableFuture<Attributes> requestAttributes(
      String path, Function<SpatePath, ClientRequest.Builder> requestFactory) {
    return executeOnPath(path, parsed -> execute(requestFactory.apply(parsed)))
        .thenApply(AsyncSpateClient::decodeAttributes);
  }

  private static Attributes decodeAttributes(ClientReply reply) {
    return Messages.parse(Attributes.parser(), reply.getAttributes());
  }

  private static CompletableFuture<ClientReply> executeOnPath(
      String path, Function<SpatePath, CompletableFuture<ClientReply>> operation) {
    try {
      return operation.apply(SpatePath.parse(path));
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(createInvalidPathException(e));
    }
  }

  private static SpateException createInvalidPathException(IllegalArgumentException cause) {
    return new OperationFailedException(Status.INVALID_PATH, "invalid path: " + cause.getMessage());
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
        SpateException.formatConstant(request.getType()) + " " + request.getPath().toStringUtf8();
    if (request.getType() == OperationType.RENAME) {
      subject += " to " + request.getDestination().toStringUtf8();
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
            result.completeExceptionally(createInvalidPathException(e));
          }
        });
    return result;
  }
}
