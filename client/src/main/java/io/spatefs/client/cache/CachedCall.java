package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.client.core.Call;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One request that asks for a grant. A mutation first releases the keys that it writes. */
final class CachedCall {
  private final MetadataCache cache;
  private final Session session;
  private final ClientRequest request;
  private final BiConsumer<Call, ClientReply> callback;
  private List<Key> releasedKeys = List.of();
  private long startTime;
  private @Nullable Call call;

  /** Of the latest attempt, which is the only one whose reply counts (E2). */
  private @Nullable Connection connection;

  private long sendMicros;

  /** {@code callback} runs without the cache's lock, after the grant was installed. */
  CachedCall(
      MetadataCache cache,
      Session session,
      ClientRequest request,
      BiConsumer<Call, ClientReply> callback) {
    this.cache = cache;
    this.session = session;
    this.request = request;
    this.callback = callback;
  }

  void start(SpatePath path) {
    synchronized (cache) {
      CachedPath cached = new CachedPath(cache.copies, path);
      CacheRequest.Builder options =
          CacheRequest.newBuilder()
              .setFragmentOnly(request.getCache().getFragmentOnly())
              .setCacheId(cache.cacheId);
      if (cached.unknownKey != null && !request.hasLocator()) {
        options.setAncestorCount(Math.max(1, path.getDepth() - cached.entries.size()));
      }
      if (WrittenKeys.writesEntry(request)) {
        releasedKeys = WrittenKeys.predictKeys(cache.copies, request, cached);
      }
      for (Key key : releasedKeys) {
        options.addReleasedKeys(key.encode());
        cache.copies.dropKey(key);
      }
      startTime = cache.releasedKeys.beginRequest(releasedKeys);
      cache.requestCount++;
      // A task of its own sends the request without the cache's lock.
      cache.exports.invalidateKeys(
          releasedKeys, List.of(), () -> cache.loop.execute(() -> sendRequest(options)));
    }
  }

  private void sendRequest(CacheRequest.Builder options) {
    call =
        session.execute(
            request.toBuilder().setCache(options), this::recordAttempt, this::handleReply);
  }

  ClientRequest getRequest() {
    return request;
  }

  long getSendMicros() {
    return sendMicros;
  }

  boolean isVoid(Key key) {
    return cache.releasedKeys.isVoid(key, startTime, releasedKeys);
  }

  List<ByteString> listVoidNames(long directoryId) {
    return cache.releasedKeys.listVoidNames(directoryId, startTime, releasedKeys);
  }

  private void recordAttempt(Connection attemptConnection) {
    synchronized (cache) {
      connection = attemptConnection;
      sendMicros = cache.clock.getMicros();
    }
  }

  private void handleReply(ClientReply reply) {
    synchronized (cache) {
      cache.changingTimes.observeReply(reply, sendMicros, cache.clock.getMicros());
      if (reply.getCacheGrant().hasLease()
          && connection != null
          && !cache.releasedKeys.areAllVoid(startTime)) {
        CacheSession grantor =
            cache.sessions.acceptGrant(connection, reply.getCacheGrant().getLease(), sendMicros);
        if (grantor != null) {
          new GrantInstaller(cache, this, reply, grantor).installGrant();
        }
      }
      cache.releasedKeys.endRequest(releasedKeys);
      if (reply.getStatus() == Status.OUTCOME_UNKNOWN && !releasedKeys.isEmpty()) {
        // The mutation can still write its keys without an invalidation under the old id.
        cache.reset();
      }
    }
    callback.accept(Objects.requireNonNull(call), reply);
  }
}
