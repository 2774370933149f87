package io.spatefs.gateway;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.SourceOpener;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A stateless WebHDFS server, with a virtual thread per request. */
public final class Gateway implements AutoCloseable {
  private static final int BACKLOG = 1024;

  private final UserClients clients;
  private final HttpServer server;
  private final String clientScheme;
  private final IdleTimeout idleTimeout;

  static {
    // The headers and the body are separate writes, which Nagle's algorithm delays by 40 ms.
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "4096");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxIdleConnections", "4096");
  }

  /**
   * Starts serving, over TLS unless {@code tlsContext} is null.
   *
   * @param clientScheme the scheme of redirects, unless a proxy's header says https
   * @param sourceOpeners returns an opener that applies the permissions of adopted sources to a
   *     user
   */
  public Gateway(
      Settings settings,
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      String clientScheme,
      Function<Principal, SourceOpener> sourceOpeners)
      throws IOException {
    this.clientScheme = clientScheme;
    idleTimeout = new IdleTimeout(settings.getDuration(Setting.CONTENT_LEASE_TIMEOUT));
    clients = new UserClients(settings, sourceOpeners);
    try {
      server =
          tlsContext == null
              ? HttpServer.create(address, BACKLOG)
              : HttpsServer.create(address, BACKLOG);
    } catch (IOException e) {
      clients.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    if (server instanceof HttpsServer secureServer) {
      secureServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    clients.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    WebHdfsResponse response = new WebHdfsResponse(exchange);
    try {
      ServerStreams.checkFraming(exchange);
      idleTimeout.guardBodies(exchange);
      WebHdfsRequest request = new WebHdfsRequest(exchange, clientScheme);
      String token = request.getToken();
      try (UserClients.UserClient client = clients.borrowClient(token)) {
        executeAsUser(request, response, client, IdempotencyKey.parseHeader(request, token));
      }
    } catch (IOException | RuntimeException e) {
      response.sendError(e);
    }
    // Not in a finally block: closing would mark a truncated chunked body as complete.
    exchange.close();
  }

  private static void executeAsUser(
      WebHdfsRequest request,
      WebHdfsResponse response,
      UserClients.UserClient client,
      @Nullable IdempotencyKey key)
      throws IOException {
    // Some operations call no server, and under a key a refused token is an unknown outcome.
    client.verifyToken();
    FileContents contents = client.getContents();
    // An append removes nothing. DistCp's would extend a file outside its operand, but has no key.
    if (key != null && request.getOperation().equals("POST APPEND")) {
      contents = contents.withSymlinksFollowed();
    }
    try {
      if (key != null) {
        key.requireNotInFuture(contents.getClient());
      }
      new WebHdfsCall(
              request,
              response,
              key == null
                  ? contents
                  : contents.withRequestIds(
                      key.sessionId(), key.timestampMicros(), request::getBodyFingerprint))
          .execute();
    } catch (OperationFailedException e) {
      if (e.getStatus() == Status.PERMISSION_DENIED) {
        client.verifyToken();
      }
      // Most clients read the error only after they have sent the whole body.
      request.getBody().transferTo(OutputStream.nullOutputStream());
      throw e;
    }
  }
}
