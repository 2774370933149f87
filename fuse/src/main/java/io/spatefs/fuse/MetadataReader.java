package io.spatefs.fuse;

import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.SiblingPrefetcher.Access;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.OpenForReadRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the kernel's reads of names and attributes, from the client's cache where it can. */
final class MetadataReader {
  private final MountState mount;

  private record Lookup(Request request, Caller caller, InodeTable.Link link, CacheAnswer entry) {}

  MetadataReader(MountState mount) {
    this.mount = mount;
  }

  void replyLookup(Request request, InodeTable.Link link) throws IOException {
    link.parent().alias.recordUse(request.getThread().id());
    Caller caller = mount.identities.identifyByPrimaryGroup(request.getThread());
    mount.prefetcher.prepareAccess(caller, link, Access.STAT_HARD_LINK);
    long startVersion = mount.inodes.getVersion();
    long requestNanos = System.nanoTime();
    // A call that failed for lack of a handle is not repeated a second time.
    boolean needsHandle =
        request.getProgress().isRestarted() && !mount.kernelCache.isRevoking(link);
    CacheAnswer entry = findCachedEntry(caller, link, needsHandle);
    // An open with O_PATH sends no request after the lookup.
    if (entry != null && isDirectoryWithoutHandle(entry)) {
      mount.prefetcher.prepareAccess(caller, link, Access.STAT_DIRECTORY);
      needsHandle = true;
      entry = null;
    }
    if (entry == null) {
      caller = mount.identifyCaller(request);
      entry = fetchEntry(caller, link, needsHandle);
    }
    Lookup lookup = new Lookup(request, caller, link, entry);
    if (entry.getReply().getStatus() == Status.NOT_FOUND) {
      try (ReplyGrants grants = new ReplyGrants(mount, request, caller)) {
        OptionalLong deadline = grants.grantLookup(link, null, grants.addLease(entry::export));
        request.replyMetadata(request.createReply().addEmptyEntry(deadline));
      }
      return;
    }
    mount.deliverEntry(
        link,
        FileSnapshot.decode(entry.getReply()),
        startVersion,
        requestNanos,
        inode -> replyEntry(lookup, inode));
  }

  /**
   * With {@code publishedOnly}, concurrent writes are omitted; the kernel adds their size itself.
   */
  void replyAttributes(Request request, Inode inode, boolean publishedOnly) throws IOException {
    inode.alias.recordUse(request.getThread().id());
    Caller caller = mount.identifyCaller(request);
    CacheAnswer answer = fetchAttributes(caller, inode);
    Stat stat =
        publishedOnly && !inode.isDirectory() && !inode.isUnlinked()
            ? mount.createStat(inode, inode.getSnapshot().attributes())
            : createStat(inode, answer);
    mount.pageCache.updateSize(inode);
    try (ReplyGrants grants = new ReplyGrants(mount, request, caller)) {
      request.replyAttributes(stat, grants.grantAttributes(inode, answer));
    }
  }

  Stat fetchStat(Caller caller, Inode inode) throws IOException {
    return createStat(inode, fetchAttributes(caller, inode));
  }

  /** Updates the snapshot from the cache. Returns null if that would take a request. */
  @Nullable CacheAnswer adoptCachedEntry(Caller caller, Inode inode, boolean withHandle)
      throws IOException {
    long requestNanos = System.nanoTime();
    CacheAnswer cached =
        mount.findOnInode(caller, inode, path -> Requests.stat(path).setWithHandle(withHandle));
    if (cached == null) {
      return null;
    }
    FileSnapshot snapshot = FileSnapshot.decode(cached.getReply());
    // An open file needs the extents of a new version.
    if (inode.isOpen() && snapshot.getVersion() != inode.getSnapshot().getVersion()) {
      return null;
    }
    inode.updateSnapshot(snapshot, requestNanos);
    return cached;
  }

  /** Returns the id of the entry at {@code link}, if that exists and is cached. */
  Optional<Long> findCachedId(Caller caller, InodeTable.Link link) {
    return Optional.ofNullable(findCachedEntry(caller, link, /* needsHandle= */ false))
        .filter(answer -> answer.getReply().getStatus() == Status.OK)
        .map(answer -> FileSnapshot.decode(answer.getReply()).attributes().getId());
  }

  private @Nullable CacheAnswer findCachedEntry(
      Caller caller, InodeTable.Link link, boolean needsHandle) {
    SpatePath path = mount.inodes.getPath(link.parent()).resolve(link.name());
    return mount.cache.find(
        mount.addParent(Requests.stat(path).setWithHandle(needsHandle), caller, link.parent()));
  }

  private boolean isDirectoryWithoutHandle(CacheAnswer answer) {
    FileSnapshot entry = FileSnapshot.decode(answer.getReply());
    if (entry.attributes().getType() != EntryType.DIRECTORY || entry.handle().getId() != 0) {
      return false;
    }
    Inode known = mount.inodes.findInode(entry.attributes().getId());
    return known == null || !known.hasHandle();
  }

  /** Returns an answer whose status is {@code OK} or {@code NOT_FOUND}. */
  private CacheAnswer fetchEntry(Caller caller, InodeTable.Link link, boolean needsHandle)
      throws IOException {
    return mount.callOnLink(
        caller,
        link,
        Requests::stat,
        request -> {
          CacheAnswer answer = mount.cache.find(request.setWithHandle(needsHandle));
          if (answer == null) {
            // The extents save the request of an open that follows.
            request.setOpenForRead(OpenForReadRequest.getDefaultInstance()).setWithHandle(true);
            answer = mount.executeCached(request);
          }
          if (answer.getReply().getStatus() != Status.NOT_FOUND) {
            answer.requireOk();
          }
          return answer;
        });
  }

  private boolean replyEntry(Lookup lookup, Inode inode) {
    Request request = lookup.request();
    Caller caller = lookup.caller();
    // A failure in the last name of a mkdir is not repeated, so a predictable one is avoided.
    boolean avoidMove = request.getProgress().isRestarted() || mount.renameCount.get() > 0;
    Optional<Long> nodeIdToMove = mount.directoryMover.findNodeIdToMove(request.getThread(), inode);
    if (nodeIdToMove.isEmpty() && inode.alias.recordLookup(request.getThread().id(), avoidMove)) {
      request.getProgress().recordRestart();
      mount.inodes.addExtraNodeId(inode);
    }
    CacheAnswer times = findTimes(caller, inode);
    Stat stat = createStat(inode, times);
    stat = nodeIdToMove.map(stat::withNodeId).orElse(stat);
    mount.pageCache.updateSize(inode);
    dropTranslatedTarget(inode);
    try (ReplyGrants grants = new ReplyGrants(mount, request, caller)) {
      LongSupplier lease = grants.addLease(lookup.entry()::export);
      OptionalLong nameDeadline = grants.grantLookup(lookup.link(), inode, lease);
      return request.replyMetadata(
          request
              .createReply()
              .addEntry(stat, nameDeadline, grants.grantEntryAttributes(inode, lease, times)));
    }
  }

  /** A link never changes, but an absolute target is translated by the present mount table. */
  void dropTranslatedTarget(Inode inode) {
    if (inode.getAttributes().getSymlinkTarget().startsWith("/")) {
      mount.pageCache.getSession().invalidatePages(inode.getId(), 0);
    }
  }

  /** Returns the times of a directory if they are cached. The kernel asks if it needs them. */
  @Nullable CacheAnswer findTimes(Caller caller, Inode inode) {
    return inode.isDirectory()
        ? mount.findOnInode(caller, inode, Requests::getChildChangeTime)
        : null;
  }

  /** Updates the snapshot. Returns null if the entry is lost or deleted, and keeps its last one. */
  private @Nullable CacheAnswer fetchAttributes(Caller caller, Inode inode) throws IOException {
    if (inode.isDirectory()) {
      mount.prefetcher.prepareAccess(caller, mount.inodes.findLink(inode), Access.STAT_DIRECTORY);
      try {
        // In POSIX, adding or removing a child changes a directory's times.
        return mount.fetchSnapshot(caller, inode, Requests::getChildChangeTime);
      } catch (ErrnoException | OperationFailedException e) {
        MountState.rethrowIfUntraceable(inode, e);
        return null;
      }
    }
    CacheAnswer cached = adoptCachedEntry(caller, inode, /* withHandle= */ false);
    return cached == null ? mount.refreshSnapshot(caller, inode) : cached;
  }

  Stat createStat(Inode inode, @Nullable CacheAnswer answer) {
    return answer != null && inode.isDirectory()
        ? mount.createStat(inode, DirectoryTimes.decode(answer.getReply()))
        : mount.createStat(inode);
  }
}
