package io.spatefs.gateway;

import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.SourceOpener;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One client per token. The gateway has no rights of its own: the servers authenticate each token
 * and check every permission.
 */
final class UserClients implements AutoCloseable {
  /** Beyond this number, the least recently used idle clients are closed. */
  private static final int MAX_CLIENT_COUNT = 256;

  private final Settings settings;
  private final Function<Principal, SourceOpener> sourceOpeners;
  private final BlobStore blobStore;
  private final NettyRuntime runtime;
  private final Map<String, UserClient> clients = new LinkedHashMap<>(16, 0.75f, true);

  /** A borrowed client. Closing returns it. */
  final class UserClient implements AutoCloseable {
    private final String token;
    private final FileContents contents;
    private int useCount;
    private volatile boolean verified;

    private UserClient(String token, Token decoded) {
      this.token = token;
      contents =
          new FileContents(
              new SpateClient(AsyncSpateClient.connect(settings, runtime, decoded))
                  .withSymlinksFollowedByReads(),
              blobStore,
              settings);
      contents.setSourceOpener(sourceOpeners.apply(contents.getClient().getPrincipal()));
    }

    FileContents getContents() {
      return contents;
    }

    /**
     * Throws {@link SecurityException} if the servers refuse the token. Anyone may stat the root.
     */
    void verifyToken() throws SpateException {
      try {
        contents.getClient().withoutDirectoryTimes().stat("/");
        verified = true;
      } catch (OperationFailedException e) {
        verified = false;
        if (e.getStatus() != Status.PERMISSION_DENIED) {
          throw e;
        }
        throw new SecurityException("the token is invalid, expired or revoked", e);
      }
    }

    @Override
    public void close() {
      returnClient(this);
    }
  }

  UserClients(Settings settings, Function<Principal, SourceOpener> sourceOpeners) {
    this.sourceOpeners = sourceOpeners;
    // There is a client for each token, so their caches would have no common bound.
    this.settings = settings.with(Setting.CLIENT_CACHE_MODE, "off");
    settings.getAddresses(Setting.COORDINATOR_ADDRESSES);
    blobStore = BlobStores.openStore(settings);
    // Every connection has a user's token, so these credentials are never presented.
    runtime = NettyRuntime.createClient(settings, ClusterSecret.generate());
  }

  synchronized UserClient borrowClient(String token) {
    UserClient client =
        clients.computeIfAbsent(token, _ -> new UserClient(token, decodeToken(token)));
    client.useCount++;
    return client;
  }

  @Override
  public synchronized void close() {
    List.copyOf(clients.values()).forEach(this::removeClient);
    runtime.close();
  }

  private synchronized void returnClient(UserClient client) {
    if (--client.useCount == 0 && !client.verified) {
      removeClient(client);
    } else if (clients.size() > MAX_CLIENT_COUNT) {
      clients.values().stream()
          .filter(candidate -> candidate.useCount == 0)
          .findFirst()
          .ifPresent(this::removeClient);
    }
  }

  private void removeClient(UserClient client) {
    clients.remove(client.token);
    client.contents.getClient().close();
  }

  private static Token decodeToken(String token) {
    try {
      return Token.decode(token);
    } catch (IllegalArgumentException e) {
      throw new SecurityException("the token is malformed: " + e.getMessage(), e);
    }
  }
}
