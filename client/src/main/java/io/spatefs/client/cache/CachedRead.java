package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs one read against the copies, whatever their leases, and collects those that it depends on.
 * Its only error is {@code NOT_FOUND}: every other one is left to a namenode.
 */
final class CachedRead {
  private final CopyTable table;
  private final ClientRequestOrBuilder request;
  private final Principal caller;
  private final EventLoop loop;
  final CachedPath path;

  /** The entries of the path, and then whatever else the reply depends on. */
  final List<Copy> copies;

  /** The entries of a page. One that is not cached is null. */
  final List<@Nullable PageEntry> pageEntries = new ArrayList<>();

  /** The key that the reply describes, or null if the reply is not from the copies. */
  @Nullable Key key;

  /** The id of the entry at {@link #key}, or 0 if it is absent. */
  long entryId;

  /** The number of {@link #copies} that are ancestors of {@link #key}. */
  int ancestorCount;

  /** {@code file} has the attributes of {@code name}: it is that entry or its inode. */
  record PageEntry(CachedEntry name, CachedEntry file) {
    List<CachedEntry> listCopies() {
      return List.of(name, file);
    }
  }

  CachedRead(
      MetadataCache cache, ClientRequestOrBuilder request, SpatePath path, Principal caller) {
    table = cache.copies;
    loop = cache.loop;
    this.request = request;
    this.caller = caller;
    this.path = new CachedPath(table, path);
    copies = new ArrayList<>(this.path.entries);
  }

  static boolean isCacheable(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case STAT, OPEN_FOR_READ, LIST, GET_CHILD_CHANGE_TIME ->
          !request.hasLocator() && request.getLockSessionIdsCount() == 0;
      default -> false;
    };
  }

  /** Returns whether {@code request} reads an inode by its handle, whatever its path is. */
  static boolean isInodeRead(ClientRequestOrBuilder request) {
    EntryHandle held = ClientRequests.findHandle(request, request.getExpectedId());
    return request.hasOpenForRead() && held != null && held.hasInodePartition();
  }

  static int getPageLimit(ListRequest request) {
    return request.getLimit() <= 0
        ? Requests.DEFAULT_PAGE_SIZE
        : Math.min(request.getLimit(), Requests.LARGE_PAGE_SIZE);
  }

  /** Returns null if a copy is missing. */
  ClientReply.@Nullable Builder createReply() {
    if (isInodeRead(request)) {
      return readHeldInode();
    }
    int depth = path.path.getDepth();
    if (!path.hasExpectedId(depth, request.getExpectedId())
        || !path.hasExpectedId(depth - 1, request.getExpectedParentId())
        || path.entries.isEmpty()
        || !path.isSearchable(request, caller)) {
      return null;
    }
    int lastDepth = path.entries.size() - 1;
    CachedEntry last = path.entries.get(lastDepth);
    if (path.unknownKey != null) {
      return isAbsentByRange(last, path.unknownKey)
          ? reportAbsence(path.unknownKey, lastDepth + 1)
          : null;
    }
    if (last.isAbsent()) {
      return reportAbsence(last.key, lastDepth);
    }
    if (lastDepth < depth) {
      return null;
    }
    entryId = last.id;
    if (request.hasStat() || request.hasOpenForRead()) {
      key = last.key;
      ancestorCount = depth;
      return readFile(last, findFile(last));
    }
    ancestorCount = depth + 1;
    CachedDirectory directory = last.isDirectory() ? table.findDirectory(last.id) : null;
    if (directory == null) {
      return null;
    }
    return request.hasList() ? readPage(last, directory) : readChildChangeTime(last, directory);
  }

  /** Finds the copies that equal the entries of a page that was not granted as a whole. */
  void matchPage(ListingPage page) {
    boolean reachable = path.hasExpectedId(path.path.getDepth(), page.getDirectoryId());
    ancestorCount = copies.size();
    for (int index = 0; index < page.getNamesCount(); index++) {
      CachedEntry name =
          reachable ? table.findEntry(new Key(page.getDirectoryId(), page.getNames(index))) : null;
      CachedEntry file = name == null ? null : findFile(name);
      pageEntries.add(
          name != null && file != null && file.attributes.equals(page.getAttributes(index))
              ? new PageEntry(name, file)
              : null);
    }
  }

  private ClientReply.@Nullable Builder readHeldInode() {
    key = Key.ofInode(request.getExpectedId());
    entryId = request.getExpectedId();
    copies.clear();
    return readFile(null, table.findEntry(key));
  }

  private boolean isAbsentByRange(CachedEntry parent, Key child) {
    CachedDirectory directory = table.findDirectory(parent.id);
    if (directory == null) {
      return false;
    }
    synchronized (directory) {
      // The loop may have added the entry and its range since the walk.
      return table.findEntry(child) == null
          && findRangeEnd(parent, directory, child.name()) != null;
    }
  }

  private ClientReply.Builder reportAbsence(Key absentKey, int depth) {
    key = absentKey;
    ancestorCount = depth;
    boolean lastName =
        depth == path.path.getDepth() && (request.hasStat() || request.hasOpenForRead());
    return ClientReply.newBuilder()
        .setStatus(Status.NOT_FOUND)
        .setMissingDepth(lastName ? 0 : depth);
  }

  private @Nullable CachedEntry findFile(CachedEntry entry) {
    return entry.isLink() ? table.findEntry(Key.ofInode(entry.id)) : entry;
  }

  private ClientReply.@Nullable Builder readFile(
      @Nullable CachedEntry name, @Nullable CachedEntry file) {
    if (file == null
        || file.isAbsent()
        || (request.getFollowSymlink() && EntryRows.isSymlink(file.attributes))) {
      return null;
    }
    if (file != name) {
      copies.add(file);
    }
    return name == null || request.hasOpenForRead() ? readOpen(name, file) : readStat(name, file);
  }

  private ClientReply.@Nullable Builder readOpen(@Nullable CachedEntry name, CachedEntry file) {
    Attributes attributes = file.parseAttributes();
    var variant = CachedOpen.Variant.of(request, caller, attributes);
    ClockReading now = ClockReading.read(loop);
    for (CachedOpen open : file.opens) {
      if (open.canAnswer(variant, request, now)) {
        return describeFile(name, file, open.handle())
            .mergeFrom(Messages.parse(ClientReply.parser(), open.reply()));
      }
    }
    // Only a file has extents, and only its handles have rights.
    ClientReply.Builder reply =
        name == file
                && attributes.getType() != EntryType.FILE
                && (attributes.getXattrCount() == 0 || !request.getOpenForRead().getWithXattrs())
            ? readStat(file, file)
            : null;
    return reply == null
        ? null
        : reply.setContent(
            ContentReply.newBuilder()
                .setResult(ContentReply.Result.APPLIED)
                .setReadable(variant.isReadable()));
  }

  /** Returns null if the request needs a handle that {@code name} lacks. */
  private ClientReply.@Nullable Builder readStat(CachedEntry name, CachedEntry file) {
    CachedEntry.Handle handle = name.handle;
    if (handle != null && !handle.isRecent(ClockReading.read(loop))) {
      handle = null;
    }
    EntryHandle held = ClientRequests.findHandle(request, file.id);
    // A namenode copies the rights of the held handle into the new one.
    if (request.getWithHandle()
        && (handle == null || (held != null && held.getRights() != EntryHandle.Rights.NONE))) {
      return null;
    }
    ClientReply.Builder reply = describeFile(name, file, handle);
    if (file.contentVersion != 0) {
      reply.setContent(
          ContentReply.newBuilder()
              .setDataBytes(file.dataBytes)
              .setContent(FileContent.newBuilder().setVersion(file.contentVersion)));
    }
    return reply;
  }

  private static ClientReply.Builder describeFile(
      @Nullable CachedEntry name, CachedEntry file, CachedEntry.@Nullable Handle stored) {
    EntryHandle.Builder handle = stored == null ? EntryHandle.newBuilder() : stored.decode();
    if (name != null) {
      handle.setNamePartition(name.fragment.partition);
    }
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setAttributes(file.attributes)
        .setHandle(handle);
  }

  /** Returns up to where all names from {@code start} on are known, or null if that one is not. */
  private @Nullable ByteString findRangeEnd(
      CachedEntry parent, CachedDirectory directory, ByteString start) {
    ByteString end = null;
    for (CachedDirectory.Fragment fragment :
        directory.listAllFragments(parent.parseAttributes().getChildPartition())) {
      ByteString fragmentEnd = fragment.ranges.findEnd(start);
      if (fragmentEnd == null) {
        return null;
      }
      end = end == null || NameRanges.ORDER.compare(fragmentEnd, end) < 0 ? fragmentEnd : end;
      copies.add(fragment.getListing());
    }
    return end;
  }

  private ClientReply.@Nullable Builder readPage(CachedEntry parent, CachedDirectory directory) {
    ByteString startAfter = request.getList().getStartAfter();
    // Without the permission to search the directory, a page has no attributes.
    if (startAfter.size() > SpatePath.MAX_ESCAPED_NAME_BYTES
        || !startAfter.isValidUtf8()
        || !caller.hasAccess(parent.parseAttributes(), CachedPath.READ)
        || !caller.hasAccess(parent.parseAttributes(), CachedPath.EXECUTE)) {
      return null;
    }
    int limit = getPageLimit(request.getList());
    List<CachedEntry> names = new ArrayList<>();
    boolean hasMore;
    synchronized (directory) {
      ByteString end = findRangeEnd(parent, directory, NameRanges.getSuccessor(startAfter));
      if (end == null) {
        return null;
      }
      hasMore = !end.equals(NameRanges.MAX);
      for (CachedEntry entry : directory.entries.subMap(startAfter, false, end, false).values()) {
        if (!entry.isAbsent()) {
          if (names.size() == limit) {
            hasMore = true;
            break;
          }
          names.add(entry);
        }
      }
    }
    // A directory that a namenode lists in one atomic page must not take two here.
    if (hasMore && names.size() < Math.min(limit, Requests.DEFAULT_PAGE_SIZE)) {
      return null;
    }
    key = Key.ofListing(parent.id);
    return encodePage(
        ListingPage.newBuilder().setDirectoryId(parent.id).setHasMore(hasMore), names);
  }

  private ClientReply.@Nullable Builder encodePage(
      ListingPage.Builder page, List<CachedEntry> names) {
    for (CachedEntry name : names) {
      CachedEntry file = findFile(name);
      if (file == null || file.isAbsent()) {
        return null;
      }
      if (file != name) {
        copies.add(file);
        page.setHasLink(true);
      } else if (file.isDirectory()) {
        page.setHasSubdirectory(true);
      }
      pageEntries.add(new PageEntry(name, file));
      page.addNames(name.key.name()).addAttributes(file.attributes);
    }
    return ClientReply.newBuilder().setStatus(Status.OK).setPage(page.build().toByteString());
  }

  private ClientReply.@Nullable Builder readChildChangeTime(
      CachedEntry parent, CachedDirectory directory) {
    Attributes attributes = parent.parseAttributes();
    long micros = 0;
    synchronized (directory) {
      List<CachedDirectory.Fragment> fragments =
          directory.listAllFragments(attributes.getChildPartition());
      if (fragments.isEmpty()) {
        return null;
      }
      for (CachedDirectory.Fragment fragment : fragments) {
        if (fragment.time == null) {
          return null;
        }
        micros = Math.max(micros, fragment.time.micros);
        copies.add(fragment.time);
      }
    }
    if (micros == 0) {
      micros =
          attributes.getBirthMicros() != 0
              ? attributes.getBirthMicros()
              : attributes.getMtimeMicros();
    }
    key = Key.ofTime(parent.id);
    ClientReply.Builder reply = readStat(parent, parent);
    return reply == null ? null : reply.setChildChangeMicros(micros);
  }
}
