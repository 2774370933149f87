package io.spatefs.client.cache;

import io.spatefs.client.Requests;
import io.spatefs.client.core.Call;
import io.spatefs.client.core.Session;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operation that needs a server: a read that the cache cannot answer, or a mutation. */
final class CacheMiss {
  private final MetadataCache cache;
  private final Session session;
  private final ClientRequest request;
  private final SpatePath path;
  private final Consumer<CacheAnswer> callback;
  private boolean fragmentsListed;

  CacheMiss(
      MetadataCache cache, Session session, ClientRequest request, Consumer<CacheAnswer> callback) {
    this.cache = cache;
    this.session = session;
    this.request = request;
    this.callback = callback;
    path = SpatePath.decode(request.getPath());
  }

  void start() {
    synchronized (cache) {
      CachedDirectory split = request.hasList() ? findSplitDirectory() : null;
      if (split == null || isChanging(split) || !listFragments(split, this::start)) {
        new CachedCall(cache, session, request, this::handleReply).start(path);
      }
    }
  }

  /**
   * A split directory is granted by fragment. Returns whether the page is being assembled from
   * those; {@code fallback} runs if that fails.
   */
  private boolean listFragments(CachedDirectory split, Runnable fallback) {
    if (fragmentsListed) {
      return false;
    }
    fragmentsListed = true;
    return cache.prefetcher.fetchFragments(
        session,
        request,
        split,
        answer -> {
          if (answer == null) {
            fallback.run();
          } else {
            callback.accept(answer);
          }
        });
  }

  private @Nullable CachedDirectory findSplitDirectory() {
    CachedEntry entry = new CachedPath(cache.copies, path).findEntry(path.getDepth());
    CachedDirectory directory = entry == null ? null : cache.copies.findDirectory(entry.id);
    return directory == null || directory.fragmentPartitions.size() < 2 ? null : directory;
  }

  private boolean isChanging(CachedDirectory directory) {
    return cache.changingTimes.isChanging(directory.id, cache.clock.getMicros());
  }

  private void handleReply(Call call, ClientReply reply) {
    boolean mutation = ClientRequests.isMutation(request);
    Runnable fallback = () -> callback.accept(createUngrantedAnswer(call.getRequest(), reply));
    CacheAnswer granted = null;
    if (reply.hasCacheGrant()
        && (reply.getStatus() == Status.OK
            || (!mutation && reply.getStatus() == Status.NOT_FOUND))) {
      synchronized (cache) {
        granted = mutation ? findWrittenEntry(reply) : findGrantedReply(reply);
        if (mutation && !cache.exports.listeners.isEmpty()) {
          fetchRemoteTime(reply);
        }
        if (granted == null && !request.hasLocator() && fetchMissingCopies(reply, fallback)) {
          return;
        }
      }
    }
    if (granted == null) {
      fallback.run();
    } else {
      callback.accept(granted);
    }
  }

  /**
   * A reply grants nothing in another partition. A kernel would fetch the time of a destination or
   * a new directory during its next rename, under a lock that all renames of a mount share.
   */
  private void fetchRemoteTime(ClientReply reply) {
    if (request.hasRename() || request.hasLink()) {
      cache.prefetcher.fetchTime(
          session, request, ClientRequests.getReplyPath(request).getParent());
    } else if (request.hasMkdir() && reply.getMissingDepth() == 0) {
      cache.prefetcher.fetchTime(session, request, path);
    }
  }

  private CacheAnswer createUngrantedAnswer(ClientRequest attempt, ClientReply reply) {
    synchronized (cache) {
      CachedRead read =
          reply.getPage().isEmpty()
              ? null
              : cache.createRead(request, path, cache.clock.getMicros());
      if (read != null) {
        read.matchPage(Messages.parse(ListingPage.parser(), reply.getPage()));
      }
      return new CacheAnswer(cache, attempt, applyTimeFloor(reply), read);
    }
  }

  /** The copies are preferred to the reply, because a grant may be newer than its reply. */
  private @Nullable CacheAnswer findGrantedReply(ClientReply reply) {
    long nowMicros = cache.clock.getMicros();
    CachedRead read = cache.createRead(request, path, nowMicros);
    Supplier<ClientReply> cached = read == null ? null : read.prepareReply();
    if (read == null
        || cached == null
        || cache.sessions.useCopies(read.copies, nowMicros) <= nowMicros) {
      return null;
    }
    return new CacheAnswer(
        cache,
        request,
        cached.get().toBuilder()
            .setTimestampMicros(reply.getTimestampMicros())
            .setTimeEpoch(reply.getTimeEpoch())
            .build(),
        read);
  }

  /** Returns an answer that is valid while the written name stays as {@code reply} describes it. */
  private @Nullable CacheAnswer findWrittenEntry(ClientReply reply) {
    boolean atDestination = request.hasRename() || request.hasLink();
    SpatePath written = ClientRequests.getReplyPath(request);
    long parentId =
        !atDestination
            ? request.getExpectedParentId()
            : request.hasLink()
                ? request.getLink().getExpectedDestinationParentId()
                : request.getRename().getExpectedDestinationParentId();
    CachedRead read =
        new CachedRead(
            cache.copies,
            cache.changingTimes,
            Requests.stat(written).setExpectedParentId(parentId),
            written,
            Principal.SERVER,
            cache.clock.getMicros());
    Supplier<ClientReply> cached = read.prepareReply();
    if (cached == null) {
      return null;
    }
    ClientReply stat = cached.get();
    boolean matches =
        request.hasDelete()
            ? stat.getStatus() == Status.NOT_FOUND && stat.getMissingDepth() == 0
            : stat.getStatus() == Status.OK
                && stat.getAttributes().equals(reply.getAttributes())
                && (!reply.hasContent()
                    || reply.getContent().getContent().getVersion()
                        == stat.getContent().getContent().getVersion());
    return matches ? new CacheAnswer(cache, request, reply, read) : null;
  }

  private ClientReply applyTimeFloor(ClientReply reply) {
    if (!request.hasGetChildChangeTime() || reply.getStatus() != Status.OK) {
      return reply;
    }
    Attributes directory = Messages.parse(Attributes.parser(), reply.getAttributes());
    return reply.toBuilder()
        .setChildChangeMicros(
            cache.changingTimes.applyFloor(directory, reply.getChildChangeMicros()))
        .build();
  }

  /** Returns true if the answer waits for fragments; see {@link #listFragments}. */
  private boolean fetchMissingCopies(ClientReply reply, Runnable fallback) {
    EntryHandle held = ClientRequests.findHandle(request, request.getExpectedId());
    boolean atInode = request.hasOpenForRead() && held != null && held.hasInodePartition();
    // These run in another partition than that of the path's last name.
    boolean belowName = atInode || request.hasList() || request.hasGetChildChangeTime();
    cache.prefetcher.fetchAncestors(session, request, belowName ? path : path.getParent());
    if (!belowName && !ClientRequests.isMutation(request)) {
      cache.prefetcher.fetchInode(session, request, path, reply.getHandle());
    }
    CachedDirectory split = findSplitDirectory();
    if (split != null && request.hasGetChildChangeTime() && !isChanging(split)) {
      cache.prefetcher.fetchFragments(session, request, split, answer -> {});
    }
    return split != null && request.hasList() && listFragments(split, fallback);
  }
}
