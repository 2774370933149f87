package io.spatefs.namenode.procedure;

import io.spatefs.namenode.commit.HybridClock;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.grant.CacheSession;
import io.spatefs.namenode.grant.CacheSessions;
import io.spatefs.namenode.partition.OwnedPartitions;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds a {@link CacheGrant} to the reply to one attempt that came directly from its client. */
final class GrantIssuer implements Consumer<ClientReply.Builder> {
  private static final int MAX_RELEASED_KEY_COUNT = 16;

  private final Services services;
  private final Connection connection;
  private final long cacheId;
  private final Consumer<ClientReply.Builder> sender;
  private @Nullable PendingGrant pending;

  /** What all issuers of an instance use. */
  record Services(CacheSessions sessions, OwnedPartitions partitions, HybridClock clock) {}

  private GrantIssuer(
      Services services,
      Connection connection,
      long cacheId,
      Consumer<ClientReply.Builder> sender) {
    this.services = services;
    this.connection = connection;
    this.cacheId = cacheId;
    this.sender = sender;
  }

  /** Returns {@code sender} itself unless {@code request} can get a grant. */
  static Consumer<ClientReply.Builder> wrapSender(
      Services services,
      Connection connection,
      ClientRequest request,
      Consumer<ClientReply.Builder> sender) {
    if (!request.hasCache()) {
      return sender;
    }
    CacheRequest cache = request.getCache();
    if (cache.getCacheId() == 0 || cache.getReleasedKeysCount() > MAX_RELEASED_KEY_COUNT) {
      throw new OperationException(
          Status.INVALID_ARGUMENT,
          "cache needs a cache_id other than 0 and at most "
              + MAX_RELEASED_KEY_COUNT
              + " released_keys");
    }
    return request.getHopCount() == 0
        ? new GrantIssuer(services, connection, cache.getCacheId(), sender)
        : sender;
  }

  /** Discards what earlier runs have offered. */
  PendingGrant beginGrant() {
    pending = new PendingGrant(services.partitions, services.clock);
    return pending;
  }

  @Override
  public void accept(ClientReply.Builder reply) {
    if (pending != null && pending.hasOffersFor(reply)) {
      CacheSession session = services.sessions.openSession(connection, cacheId);
      reply.setCacheGrant(
          pending.issueGrant(session).setLease(services.sessions.extendLease(session)));
    }
    sender.accept(reply);
  }
}
