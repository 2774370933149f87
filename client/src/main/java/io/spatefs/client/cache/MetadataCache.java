package io.spatefs.client.cache;

import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.AuthenticationException;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's linearizable cache of entries, listings and directory times; {@code cache.proto} has
 * the protocol. Only the loop changes it. Any thread can have a hit: it collects copies without a
 * common lock, and then checks that all of them are still valid.
 */
public final class MetadataCache {
  /** A smaller step of the wall clock is within a lease's allowance for drift. */
  private static final long WALL_CLOCK_TOLERANCE_MICROS = 10_000;

  /** The clocks of two namenodes can differ by this much. */
  private static final long SERVER_CLOCK_TOLERANCE_MICROS = 250_000;

  final EventLoop loop;
  final CopyTable copies;
  final ReleasedKeys releasedKeys = new ReleasedKeys();
  final Prefetcher prefetcher = new Prefetcher(this);
  final WrittenKeys writtenKeys;
  final CacheSessions sessions;
  final Exports exports;
  final LongAdder requestCount = new LongAdder();
  final LongAdder renewalCount = new LongAdder();
  final LongAdder invalidationCount = new LongAdder();
  volatile ContentListener contentListener =
      (fileId, version) -> CompletableFuture.completedFuture(null);
  long cacheId;
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder resetCount = new LongAdder();
  private final PauseDetector wallClockPauses = new PauseDetector(WALL_CLOCK_TOLERANCE_MICROS);
  private final PauseDetector serverClockPauses = new PauseDetector(SERVER_CLOCK_TOLERANCE_MICROS);
  private final CacheMode mode;
  private final Supplier<TokenIdentity> currentToken;

  /** The token under which the copies were granted. */
  private volatile TokenIdentity token;

  private volatile boolean selectingByClock;
  private volatile boolean leased;
  private volatile boolean closed;

  /** Creates the only cache of {@code core}, on its loop. Any thread may call {@code token}. */
  public MetadataCache(
      EventLoop loop,
      ClientCore core,
      CacheMode mode,
      long maxBytes,
      Supplier<TokenIdentity> token) {
    this.loop = loop;
    this.mode = mode;
    currentToken = token;
    this.token = token.get();
    leased = mode == CacheMode.LEASED;
    copies = new CopyTable(maxBytes);
    writtenKeys = new WrittenKeys(copies);
    sessions = new CacheSessions(this, core);
    exports = new Exports(this);
    cacheId = loop.generateUnguessableId() | 1;
    core.setCacheHandler(sessions);
  }

  public static long getConfiguredBytes(Settings settings) {
    return Math.min(
        (long) settings.getInt(Setting.CLIENT_CACHE_MEBIBYTES, 1, 1 << 20) << 20,
        Runtime.getRuntime().maxMemory() / 4);
  }

  /**
   * In the mode {@code auto}, caches while all coordinators run on this process's kernel and clock,
   * so that no pause stops only the client. The reply to the next request decides that.
   */
  public void selectModeByClock() {
    selectingByClock = mode == CacheMode.AUTO && loop.getClockId() != 0;
  }

  public CacheMode getConfiguredMode() {
    return mode;
  }

  /** Returns {@code LEASED} or {@code OFF}. In the mode {@code auto}, that can change. */
  public CacheMode getEffectiveMode() {
    return leased ? CacheMode.LEASED : CacheMode.OFF;
  }

  /**
   * Returns whether a read of the directory's time is known to take a request for each fragment.
   */
  public boolean isKnownSplit(long directoryId) {
    CachedDirectory directory = copies.findDirectory(directoryId);
    return directory != null && directory.isSplit();
  }

  public CacheStatistics getStatistics() {
    return new CacheStatistics(
        hitCount.sum(),
        missCount.sum(),
        requestCount.sum(),
        renewalCount.sum(),
        invalidationCount.sum(),
        resetCount.sum(),
        copies.getByteCount());
  }

  public void addListener(CacheListener listener) {
    exports.listeners.add(listener);
  }

  public void setContentListener(ContentListener listener) {
    contentListener = listener;
  }

  /** Call this once the listener's copies are gone, so that a close need not wait for it. */
  public void removeListener(CacheListener listener) {
    exports.listeners.remove(listener);
  }

  /** Like {@link #find(ClientRequest)}. */
  public @Nullable CacheAnswer find(ClientRequest.Builder request) {
    return leased ? find(request.build()) : null;
  }

  /**
   * Returns the answer to {@code request} if it is cached, without waiting for a server.
   *
   * @throws IllegalArgumentException if the request's path is not valid and canonical
   */
  public @Nullable CacheAnswer find(ClientRequest request) {
    CacheAnswer answer = leased && CachedRead.isCacheable(request) ? findAnswer(request) : null;
    if (answer != null) {
      hitCount.increment();
    }
    return answer;
  }

  /**
   * Like {@link Session#execute}, on the loop, for a request that {@link #find} has not answered.
   */
  public void execute(Session session, ClientRequest request, Consumer<CacheAnswer> callback) {
    checkToken();
    ClientRequest sent =
        selectingByClock ? request.toBuilder().setWithClockId(true).build() : request;
    boolean cacheable = CachedRead.isCacheable(request);
    if (leased && (cacheable || WrittenKeys.writesEntry(request))) {
      missCount.add(cacheable ? 1 : 0);
      new CacheMiss(this, session, sent, callback).start();
      return;
    }
    session.execute(
        sent.toBuilder(),
        connection -> {},
        (call, reply) -> {
          if (reply.hasClockId()) {
            observeClockId(reply.getClockId());
          }
          callback.accept(new CacheAnswer(this, call.getRequest(), reply, null));
        });
  }

  /** Ends the leases, so that no writer waits for them. The caller closes the core afterwards. */
  public void close() {
    closed = true;
    leased = false;
    loop.execute(this::reset);
  }

  /** Drops everything, and voids the grants of the requests in flight. */
  void reset() {
    resetCount.increment();
    cacheId = loop.generateUnguessableId() | 1;
    releasedKeys.voidAll();
    sessions.closeAll();
  }

  /** Must precede the use of the grant in {@code reply}, which it may void. */
  void observeReply(ClientReply reply, ClockReading sendTime) {
    checkToken();
    checkWallClock();
    if (reply.hasClockId() || reply.getCacheGrant().hasLease()) {
      observeClockId(reply.getClockId());
    }
    if (reply.getTimestampMicros() != 0
        && serverClockPauses.addSample(
            reply.getTimestampMicros(), sendTime.monotonicNanos(), loop.getMonotonicNanos())) {
      reset();
    }
  }

  /** Applies the coordinators' clock id in a namenode's reply. Returns whether leases count. */
  boolean observeClockId(long clockId) {
    if (selectingByClock && !closed) {
      boolean wasLeased = leased;
      leased = clockId == loop.getClockId();
      if (wasLeased && !leased) {
        reset();
      }
    }
    return leased;
  }

  void checkWallClock() {
    long startNanos = loop.getMonotonicNanos();
    long micros = loop.getWallClockMicros();
    if (wallClockPauses.addSample(micros, startNanos, loop.getMonotonicNanos())) {
      reset();
    }
  }

  /** Any thread may call this. After a change it has the loop drop the cache. */
  boolean isTokenUnchanged() {
    if (token.equals(currentToken.get())) {
      return true;
    }
    loop.execute(this::checkToken);
    return false;
  }

  long getTokenExpiryMicros() {
    return token.expiryMicros();
  }

  @Nullable CacheAnswer findAnswer(ClientRequest request) {
    CachedRead read =
        isTokenUnchanged() ? createRead(request, SpatePath.decode(request.getPath())) : null;
    ClientReply.Builder reply = read == null ? null : readValidCopies(read);
    return reply == null ? null : new CacheAnswer(this, request, reply.build(), read);
  }

  /** Also renews the leases of a read that misses, whose answer will need its ancestors. */
  ClientReply.@Nullable Builder readValidCopies(CachedRead read) {
    ClientReply.Builder reply = read.createReply();
    return Copy.useAll(read.copies, ClockReading.read(loop)) > 0 ? reply : null;
  }

  @Nullable CachedRead createRead(ClientRequest request, SpatePath path) {
    Principal caller = findCaller(request);
    return caller == null ? null : new CachedRead(this, request, path, caller);
  }

  /** Returns null if a namenode would refuse the request's acting user. */
  @Nullable Principal findCaller(ClientRequest request) {
    Principal user = token.principal();
    try {
      return request.hasActingUser() ? user.delegation().authorizeRequest(request) : user;
    } catch (AuthenticationException e) {
      return null;
    }
  }

  private void checkToken() {
    TokenIdentity current = currentToken.get();
    if (!token.equals(current)) {
      reset();
      token = current;
    }
  }
}
