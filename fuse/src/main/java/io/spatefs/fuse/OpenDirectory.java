package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.MetadataReply;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A descriptor of a directory. It keeps its rights, so it lists as the user who opened it. */
final class OpenDirectory implements Closeable {
  /**
   * The kernel always starts with READDIRPLUS, and continues with it only if the entries are used.
   * Each costs several times as much as its name, so the first reply is short.
   */
  private static final int FIRST_REPLY_BYTES = 4_096;

  private final MountState mount;
  private final Caller opener;
  private final Inode directory;
  private final DirectoryCursor cursor;

  /** The answer with the cursor's page. */
  private @Nullable CacheAnswer page;

  private @Nullable Prefetch prefetch;
  private boolean started;

  private record Prefetch(ByteString startAfter, CompletableFuture<CacheAnswer> answer) {}

  OpenDirectory(MountState mount, Caller opener, Inode directory) throws IOException {
    this.mount = mount;
    this.opener = opener;
    this.directory = directory;
    cursor = new DirectoryCursor(this::fetchPage);
  }

  /** Answers READDIR or, with {@code withEntries}, READDIRPLUS. */
  synchronized void replyListing(Request request, long size, long offset, boolean withEntries)
      throws IOException {
    if (started && offset == 0) {
      cursor.rewind(this::fetchPage);
    }
    started = true;
    long capacity = withEntries && offset == 0 ? Math.min(size, FIRST_REPLY_BYTES) : size;
    try (ListingReply listing = new ListingReply(request, capacity, withEntries)) {
      if (offset == 0) {
        listing.addDotEntry(".", directory.getId(), 1);
      }
      if (offset < DirectoryCursor.START_OFFSET) {
        listing.addDotEntry(
            "..", mount.inodes.getParentId(directory), DirectoryCursor.START_OFFSET);
      }
      cursor.readEntries(offset, this::fetchPage, listing);
      listing.sendReply();
    }
  }

  @Override
  public void close() throws IOException {
    cursor.close();
  }

  /** A deleted directory is empty. */
  private ListingPage fetchPage(ByteString startAfter) throws IOException {
    try {
      page = consumePrefetch(startAfter);
      if (page == null) {
        page = mount.executeOnInode(opener, directory, path -> createRequest(path, startAfter));
      }
      ListingPage listing = ListingPage.parseFrom(page.getReply().getPage());
      if (listing.getHasMore() && !startAfter.isEmpty()) {
        startPrefetch(listing.getNamesList().getLast());
      }
      mount.prefetcher.recordPage(directory, startAfter, listing);
      return listing;
    } catch (ErrnoException e) {
      if (directory.isUnlinked()) {
        return ListingPage.getDefaultInstance();
      }
      throw e;
    }
  }

  /** The first page is small, for programs that read no further. */
  private static ClientRequest.Builder createRequest(SpatePath path, ByteString startAfter) {
    int limit = startAfter.isEmpty() ? Requests.DEFAULT_PAGE_SIZE : Requests.MAX_PAGE_SIZE;
    return Requests.list(path, limit, startAfter);
  }

  private void startPrefetch(ByteString startAfter) {
    ClientRequest.Builder request = createRequest(mount.inodes.getPath(directory), startAfter);
    prefetch =
        new Prefetch(startAfter, mount.startRead(mount.addTarget(request, opener, directory)));
  }

  /** Returns null unless the page was prefetched successfully. */
  private @Nullable CacheAnswer consumePrefetch(ByteString startAfter) {
    Prefetch pending = prefetch;
    prefetch = null;
    return pending == null || !pending.startAfter().equals(startAfter)
        ? null
        : pending
            .answer()
            .thenApply(Optional::of)
            .exceptionally(_ -> Optional.empty())
            .join()
            .filter(answer -> answer.getReply().getStatus() == Status.OK)
            .orElse(null);
  }

  private final class ListingReply implements DirectoryCursor.EntrySink, AutoCloseable {
    private final Request request;
    private final boolean withEntries;
    private final MetadataReply reply;
    private final ReplyGrants grants;

    /** The inodes whose lookups are counted, and which the kernel has not received. */
    private final List<Inode> undeliveredInodes = new ArrayList<>();

    ListingReply(Request request, long size, boolean withEntries) {
      this.request = request;
      this.withEntries = withEntries;
      reply = request.createReply(size);
      grants = new ReplyGrants(mount, request, opener);
    }

    void addDotEntry(String name, long id, long nextOffset) {
      if (withEntries) {
        reply.addEmptyEntry(OptionalLong.empty());
      }
      reply.addDirent(name, id, Stat.S_IFDIR, nextOffset);
    }

    @Override
    public boolean addEntry(DirectoryEntry entry, int pageIndex, long nextOffset)
        throws IOException {
      if (!reply.hasCapacity(entry.name(), withEntries)) {
        return false;
      }
      if (withEntries && !tryAddInode(entry, pageIndex)) {
        reply.addEmptyEntry(OptionalLong.empty());
      }
      grants.closeLeases();
      int type = Stat.getTypeBits(entry.attributes().getType());
      reply.addDirent(entry.name(), entry.attributes().getId(), type, nextOffset);
      return true;
    }

    void sendReply() {
      if (request.replyMetadata(reply)) {
        undeliveredInodes.clear();
      }
    }

    @Override
    public void close() {
      grants.close();
      undeliveredInodes.forEach(inode -> mount.inodes.forgetLookups(inode.getId(), 1));
    }

    /** The page may be old, so only an entry whose grant is still valid gets an inode. */
    private boolean tryAddInode(DirectoryEntry entry, int pageIndex) throws IOException {
      Inode known = mount.inodes.findInode(entry.attributes().getId());
      InodeTable.Link link = new InodeTable.Link(directory, entry.name());
      // A commit may hold the monitor of an open file. A name that was just created or moved here
      // is
      // likely to be changed again.
      if ((known != null && known.isOpen()) || mount.kernelCache.hasRecentChange(link)) {
        return false;
      }
      // A directory needs a handle, because an open with O_PATH may send no request.
      if (entry.attributes().getType() == EntryType.DIRECTORY
          && (known == null || !known.hasHandle())) {
        return false;
      }
      long startVersion = mount.inodes.getVersion();
      long requestNanos = System.nanoTime();
      CacheAnswer answer = requireNonNull(page);
      LongSupplier lease = grants.addLease(() -> answer.export(pageIndex, pageIndex + 1));
      OptionalLong nameDeadline = grants.grantName(link, known, lease);
      if (nameDeadline.isEmpty()) {
        return false;
      }
      FileSnapshot snapshot =
          new FileSnapshot(
              entry.attributes(),
              getContent(answer, pageIndex),
              EntryHandle.newBuilder()
                  .setNamePartition(answer.getNamePartition(pageIndex))
                  .build());
      Inode inode = mount.inodes.addLookup(link, snapshot, startVersion);
      undeliveredInodes.add(inode);
      inode.updateSnapshot(snapshot, requestNanos);
      mount.metadata.dropTranslatedTarget(inode);
      CacheAnswer times = known == null ? null : mount.metadata.findTimes(opener, inode);
      reply.addEntry(
          mount.metadata.createStat(inode, times),
          nameDeadline,
          grants.grantEntryAttributes(inode, lease, times));
      return true;
    }
  }

  private static ContentReply getContent(CacheAnswer page, int index) {
    long version = page.getContentVersion(index);
    if (version == 0) {
      return ContentReply.getDefaultInstance();
    }
    ContentReply.Builder content = ContentReply.newBuilder().setDataBytes(page.getDataBytes(index));
    content.getContentBuilder().setVersion(version);
    return content.build();
  }
}
