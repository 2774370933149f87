package io.spatefs.client.cache;

import io.spatefs.client.Requests;
import io.spatefs.client.core.LruMap;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the copies that an answer needs beside its own: ancestors, inodes and fragments. */
final class Prefetcher {
  private static final long MIN_BACKOFF_NANOS = 2_000_000;

  /** Bounds the extra requests for a key that its owner does not grant. */
  private static final long MAX_BACKOFF_NANOS = 1_000_000_000;

  private static final int MAX_REMEMBERED_KEY_COUNT = 1_024;

  /**
   * A partition's ancestors are fetched for at most a tenth of the time. All caches lose the top of
   * the tree with its owner, and would overload the successor. This way its latency slows them.
   */
  private static final int PAUSE_PER_FETCH_TIME = 9;

  private final MetadataCache cache;
  private final Map<Integer, Pacer> pacers = new LruMap<>(MAX_REMEMBERED_KEY_COUNT);
  private final Map<Key, Backoff> backoffs = new LruMap<>(MAX_REMEMBERED_KEY_COUNT);
  private final Map<Key, List<Runnable>> fragmentWaiters = new HashMap<>();

  /** Allows one fetch of a key at a time, and doubles the delay after each that got no grant. */
  private static final class Backoff {
    long delayNanos;
    long endNanos;
    boolean fetching;
  }

  /** The fetches of ancestors from one partition. */
  private final class Pacer {
    private int pendingCount;
    private long pauseEndNanos = cache.loop.getMonotonicNanos();

    boolean isIdle() {
      return pendingCount == 0 && cache.loop.getMonotonicNanos() - pauseEndNanos >= 0;
    }

    void sendFetch(Session session, ClientRequest request, Consumer<ClientReply> callback) {
      long startNanos = cache.loop.getMonotonicNanos();
      pendingCount++;
      sendRead(
          session,
          request,
          reply -> {
            long nowNanos = cache.loop.getMonotonicNanos();
            pendingCount--;
            pauseEndNanos =
                nowNanos
                    + Math.min(MAX_BACKOFF_NANOS, PAUSE_PER_FETCH_TIME * (nowNanos - startNanos));
            callback.accept(reply);
          });
    }
  }

  Prefetcher(MetadataCache cache) {
    this.cache = cache;
  }

  /** Fetches the unknown entries of {@code path}, from the second miss of the first one on. */
  void fetchAncestors(Session session, ClientRequest cause, SpatePath path) {
    CachedPath cached = new CachedPath(cache.copies, path);
    if (cached.unknownKey != null && recordMiss(cached.unknownKey) && openPacer(cached).isIdle()) {
      fetchNextAncestor(session, cause, path);
    }
  }

  /** Returns the pacer of the directory with the first unknown name of {@code path}. */
  private Pacer openPacer(CachedPath path) {
    CachedEntry parent = path.findEntry(path.entries.size() - 1);
    return pacers.computeIfAbsent(
        parent == null ? -1 : parent.parseAttributes().getChildPartition(), unused -> new Pacer());
  }

  /** Goes from the top down, because the lower entries may be cached. */
  private void fetchNextAncestor(Session session, ClientRequest cause, SpatePath path) {
    CachedPath cached = new CachedPath(cache.copies, path);
    Key key = cached.unknownKey;
    if (key != null && tryBeginFetch(key)) {
      openPacer(cached)
          .sendFetch(
              session,
              copyUser(cause, Requests.stat(path.getPrefix(cached.entries.size()))),
              reply -> {
                endFetch(key, cache.copies.findEntry(key) != null);
                if (isListingAdvised(reply, key.directoryId())) {
                  fetchListing(session, cause, cached, key.directoryId());
                }
                // A path that does not fit evicts its own top.
                if (new CachedPath(cache.copies, path).entries.size() > cached.entries.size()) {
                  fetchNextAncestor(session, cause, path);
                }
              });
    }
  }

  private static boolean isListingAdvised(ClientReply reply, long directoryId) {
    return reply.getCacheGrant().getDirectoriesList().stream()
        .anyMatch(grant -> grant.getDirectoryId() == directoryId && grant.getListingAdvised());
  }

  /** Fetches a page of the last known directory of {@code path}, in place of a request per name. */
  private void fetchListing(Session session, ClientRequest cause, CachedPath path, long id) {
    Key key = Key.ofListing(id);
    if (tryBeginFetch(key)) {
      SpatePath directory = path.path.getPrefix(path.entries.size() - 1);
      openPacer(path)
          .sendFetch(
              session,
              copyUser(cause, Requests.list(directory, Requests.DEFAULT_PAGE_SIZE)),
              // The owner advises no holder of a range, so only a refusal is ever repeated.
              reply -> endFetch(key, /* granted= */ false));
    }
  }

  /** Fetches the inode of the link at {@code path} from its partition, from the second miss on. */
  void fetchInode(Session session, ClientRequest cause, SpatePath path, EntryHandle knownHandle) {
    CachedEntry link = new CachedPath(cache.copies, path).findEntry(path.getDepth());
    if (link == null || !link.isLink()) {
      return;
    }
    Key key = Key.ofInode(link.id);
    if (!recordMiss(key) || !tryBeginFetch(key)) {
      return;
    }
    ClientRequest open =
        copyUser(
            cause,
            Requests.openForRead(path).setOpenForRead(cause.getOpenForRead()).setWithHandle(true));
    Consumer<EntryHandle> reader =
        handle -> {
          if (handle.hasInodePartition()) {
            sendRead(
                session,
                open.toBuilder().addHandles(handle).setExpectedId(handle.getId()).build(),
                reply -> endFetch(key, cache.copies.findEntry(key) != null));
          } else {
            endFetch(key, false);
          }
        };
    if (knownHandle.hasInodePartition()) {
      reader.accept(knownHandle);
    } else {
      sendRead(session, open, reply -> reader.accept(reply.getHandle()));
    }
  }

  /**
   * Runs {@code request}, a read of a split directory, in the fragments whose copies do not
   * suffice, or waits for an earlier such fetch. Then runs {@code callback}. Returns false, and
   * does neither, during a backoff.
   */
  boolean fetchFragments(
      Session session, ClientRequest request, CachedDirectory directory, Runnable callback) {
    Key key = request.hasList() ? Key.ofListing(directory.id) : Key.ofTime(directory.id);
    List<Runnable> waiters = fragmentWaiters.get(key);
    if (waiters != null) {
      waiters.add(callback);
      return true;
    }
    List<Integer> partitions =
        directory.fragmentPartitions.stream()
            .filter(partition -> !isSufficient(directory.findFragment(partition), request))
            .toList();
    if (partitions.isEmpty() || !tryBeginFetch(key)) {
      return false;
    }
    fragmentWaiters.put(key, new ArrayList<>(List.of(callback)));
    ClientRequest.Builder part =
        request.toBuilder().setCache(CacheRequest.newBuilder().setFragmentOnly(true));
    if (request.hasList()) {
      int limit = CachedRead.getPageLimit(request.getList());
      // The base may be empty, and the hash spreads the other names evenly.
      part.getListBuilder()
          .setLimit(
              Math.max(
                  Math.min(limit, Requests.DEFAULT_PAGE_SIZE),
                  limit / Math.max(1, directory.fragmentPartitions.size() - 1)));
    }
    Set<Integer> pendingPartitions = new HashSet<>(partitions);
    for (int partition : partitions) {
      sendRead(
          session,
          part.setPartition(partition).build(),
          reply -> {
            pendingPartitions.remove(partition);
            if (pendingPartitions.isEmpty()) {
              endFetch(key, cache.findAnswer(request) != null);
              Objects.requireNonNull(fragmentWaiters.remove(key)).forEach(Runnable::run);
            }
          });
    }
    return true;
  }

  private boolean isSufficient(CachedDirectory.@Nullable Fragment fragment, ClientRequest request) {
    if (fragment == null || fragment.session.useLease(ClockReading.read(cache.loop)) == 0) {
      return false;
    }
    return request.hasList()
        ? NameRanges.MAX.equals(
            fragment.ranges.findEnd(NameRanges.getSuccessor(request.getList().getStartAfter())))
        : fragment.time != null;
  }

  private void sendRead(Session session, ClientRequest request, Consumer<ClientReply> callback) {
    new CachedCall(cache, session, request, (call, reply) -> callback.accept(reply))
        .start(SpatePath.decode(request.getPath()));
  }

  private static ClientRequest copyUser(ClientRequest source, ClientRequest.Builder request) {
    request.setWithClockId(source.getWithClockId());
    return (source.hasActingUser() ? request.setActingUser(source.getActingUser()) : request)
        .build();
  }

  /** Returns whether {@code key} was missed before. Most paths of a batch job are read once. */
  private boolean recordMiss(Key key) {
    return backoffs.putIfAbsent(key, new Backoff()) != null;
  }

  private boolean tryBeginFetch(Key key) {
    Backoff backoff = backoffs.computeIfAbsent(key, unused -> new Backoff());
    if (backoff.fetching
        || (backoff.delayNanos != 0 && cache.loop.getMonotonicNanos() - backoff.endNanos < 0)) {
      return false;
    }
    backoff.fetching = true;
    return true;
  }

  private void endFetch(Key key, boolean granted) {
    Backoff backoff = granted ? backoffs.remove(key) : backoffs.get(key);
    if (backoff != null) {
      backoff.fetching = false;
      backoff.delayNanos =
          Math.max(MIN_BACKOFF_NANOS, Math.min(MAX_BACKOFF_NANOS, 2 * backoff.delayNanos));
      backoff.endNanos = cache.loop.getMonotonicNanos() + backoff.delayNanos;
    }
  }
}
