package io.spatefs.client.cache;

import io.spatefs.client.core.Call;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.ElapsedClock;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.AuthenticationException;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's linearizable cache of entries, listings and directory times; {@code cache.proto} has
 * the protocol. Its monitor guards all state of this package, so that any thread can have a hit.
 */
public final class MetadataCache {
  final EventLoop loop;
  final ElapsedClock clock;
  final CopyTable copies;
  final ReleasedKeys releasedKeys = new ReleasedKeys();
  final ChangingTimes changingTimes = new ChangingTimes(releasedKeys);
  final Prefetcher prefetcher = new Prefetcher(this);
  final CacheSessions sessions;
  final Exports exports;
  long cacheId;
  long requestCount;
  long renewalCount;
  long invalidationCount;
  private final Supplier<Principal> principal;
  private long hitCount;

  /** Creates the only cache of {@code core}, on its loop. {@code principal} is the token's user. */
  public MetadataCache(
      EventLoop loop, ClientCore core, Supplier<Principal> principal, long maxBytes) {
    this.loop = loop;
    this.principal = principal;
    clock = new ElapsedClock(loop, 0);
    copies = new CopyTable(maxBytes);
    sessions = new CacheSessions(this, core);
    exports = new Exports(this, loop);
    cacheId = loop.generateUnguessableId() | 1;
    core.setCacheHandler(sessions);
  }

  public static long getConfiguredBytes(Settings settings) {
    return Math.min(
        (long) settings.getInt(Setting.CLIENT_CACHE_MEBIBYTES, 1, 1 << 20) << 20,
        Runtime.getRuntime().maxMemory() / 4);
  }

  /** Returns whether {@code request} writes something that a cache can hold. */
  public static boolean isAffectedBy(ClientRequestOrBuilder request) {
    return WrittenKeys.writesEntry(request);
  }

  public void addListener(CacheListener listener) {
    exports.listeners.add(listener);
  }

  /** Call this once the listener's copies are gone, so that a close need not wait for it. */
  public void removeListener(CacheListener listener) {
    exports.listeners.remove(listener);
  }

  /** Like {@link #find(ClientRequest)}. */
  public @Nullable CacheAnswer find(ClientRequest.Builder request) {
    return find(request.build());
  }

  /**
   * Returns the answer to {@code request} if it is cached, without waiting for a server.
   *
   * @throws IllegalArgumentException if the request's path is not valid and canonical
   */
  public @Nullable CacheAnswer find(ClientRequest request) {
    if (!CachedRead.isCacheable(request)) {
      return null;
    }
    SpatePath path = SpatePath.decode(request.getPath());
    Principal caller = findCaller(request);
    if (caller == null) {
      return null;
    }
    CachedRead read;
    Supplier<ClientReply> reply;
    synchronized (this) {
      long nowMicros = clock.getMicros();
      read = new CachedRead(copies, changingTimes, request, path, caller, nowMicros);
      if (read.copies.isEmpty()) {
        return null;
      }
      reply = read.prepareReply();
      // Every path starts at the root, so its lease expires only while the client is idle.
      sessions.resumeIfExpired(read.copies.get(0).session, nowMicros);
      if (sessions.useCopies(read.copies, nowMicros) <= nowMicros || reply == null) {
        return null;
      }
      hitCount++;
    }
    return new CacheAnswer(this, request, reply.get(), read);
  }

  /**
   * Like {@link Session#execute}, on the loop, for a request that {@link #find} has not answered.
   */
  public void execute(Session session, ClientRequest request, Consumer<CacheAnswer> callback) {
    if (CachedRead.isCacheable(request) || WrittenKeys.writesEntry(request)) {
      new CacheMiss(this, session, request, callback).start();
    } else {
      Call[] call = new Call[1];
      call[0] =
          session.execute(
              request.toBuilder(),
              reply -> callback.accept(new CacheAnswer(this, call[0].getRequest(), reply, null)));
    }
  }

  public synchronized CacheStatistics getStatistics() {
    return new CacheStatistics(
        hitCount, requestCount, renewalCount, invalidationCount, copies.getByteCount());
  }

  /** Drops everything and ends the leases, so that no writer waits for them. Runs on the loop. */
  public synchronized void reset() {
    cacheId = loop.generateUnguessableId() | 1;
    sessions.closeAll();
  }

  @Nullable CachedRead createRead(ClientRequest request, SpatePath path, long nowMicros) {
    Principal caller = findCaller(request);
    return caller == null
        ? null
        : new CachedRead(copies, changingTimes, request, path, caller, nowMicros);
  }

  /** Returns null if a namenode would refuse the request's acting user. */
  @Nullable Principal findCaller(ClientRequest request) {
    Principal tokenUser = principal.get();
    try {
      return request.hasActingUser() ? tokenUser.delegation().authorizeRequest(request) : tokenUser;
    } catch (AuthenticationException e) {
      return null;
    }
  }

  /** Runs {@code task} on the loop with the lock held. Any thread may call this. */
  void executeLocked(Runnable task) {
    loop.execute(() -> runLocked(task));
  }

  EventLoop.Timer scheduleLocked(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> runLocked(task));
  }

  private synchronized void runLocked(Runnable task) {
    task.run();
  }
}
