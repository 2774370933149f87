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
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One request that asks for a grant. A mutation first releases the keys that it writes (M1). */
final class CachedCall {
  private final MetadataCache cache;
  private final Session session;
  private final ClientRequest request;
  private final BiConsumer<Call, ClientReply> callback;
  private List<Key> releasedKeys = List.of();
  private long startTime;

  /** Of the latest attempt, which is the only one whose reply counts (E2). */
  private @Nullable Connection connection;

  private ClockReading sendTime;

  /** {@code callback} runs after the grant was installed. */
  CachedCall(
      MetadataCache cache,
      Session session,
      ClientRequest request,
      BiConsumer<Call, ClientReply> callback) {
    this.cache = cache;
    this.session = session;
    this.request = request;
    this.callback = callback;
    sendTime = ClockReading.read(cache.loop);
  }

  void start(SpatePath path) {
    CachedPath cached = new CachedPath(cache.copies, path);
    ClientRequest.Builder attempt = request.toBuilder();
    CacheRequest.Builder options = attempt.getCacheBuilder().setCacheId(cache.cacheId);
    if (cached.unknownKey != null && !request.hasLocator()) {
      // A read below the last name is granted that name only with an ancestor.
      int minCount = request.hasList() || request.hasGetChildChangeTime() ? 1 : 0;
      options.setAncestorCount(Math.max(minCount, path.getDepth() - cached.entries.size()));
    }
    if (WrittenKeys.writesEntry(request)) {
      releasedKeys = cache.writtenKeys.predictKeys(request, cached);
    }
    for (Key key : releasedKeys) {
      options.addReleasedKeys(key.encode());
      cache.copies.dropKey(key, fragment -> true);
    }
    startTime = cache.releasedKeys.beginRequest(releasedKeys);
    cache.requestCount.increment();
    cache.exports.invalidateKeys(
        releasedKeys,
        List.of(),
        request,
        () -> session.execute(attempt, this::recordAttempt, this::handleReply));
  }

  ClientRequest getRequest() {
    return request;
  }

  ClockReading getSendTime() {
    return sendTime;
  }

  boolean isVoid(Key key) {
    return cache.releasedKeys.isVoid(key, startTime, releasedKeys);
  }

  List<ByteString> listVoidNames(long directoryId) {
    return cache.releasedKeys.listVoidNames(directoryId, startTime, releasedKeys);
  }

  private void recordAttempt(Connection attemptConnection) {
    connection = attemptConnection;
    sendTime = ClockReading.read(cache.loop);
  }

  private void handleReply(Call call, ClientReply reply) {
    cache.observeReply(reply, sendTime);
    if (reply.getCacheGrant().hasLease()
        && connection != null
        && !cache.releasedKeys.areAllVoid(startTime)) {
      CacheSession grantor =
          cache.sessions.acceptGrant(connection, reply.getCacheGrant().getLease(), sendTime);
      if (grantor != null) {
        new GrantInstaller(cache, this, reply, grantor).installGrant();
      }
    }
    cache.releasedKeys.endRequest(releasedKeys);
    if (reply.getStatus() == Status.OUTCOME_UNKNOWN && !releasedKeys.isEmpty()) {
      // The mutation can still write its keys without an invalidation under the old id.
      cache.reset();
    }
    callback.accept(call, reply);
  }
}
