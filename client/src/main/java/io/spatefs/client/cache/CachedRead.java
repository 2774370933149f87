package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one read against the copies, whatever their leases, and collects those that it depends on.
 * Its only error is {@code NOT_FOUND}: every other one is left to a namenode.
 */
final class CachedRead {
  private final CopyTable table;
  private final ChangingTimes changingTimes;
  private final ClientRequestOrBuilder request;
  private final Principal caller;
  private final long nowMicros;
  final CachedPath path;

  /** The entries of the path, and then whatever else the reply depends on. */
  final List<Copy> copies;

  /** The entries of a page. One that is not cached is null. */
  final List<@Nullable PageEntry> pageEntries = new ArrayList<>();

  /** The key that the reply describes, or null if the reply holds for this instant only. */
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
      CopyTable table,
      ChangingTimes changingTimes,
      ClientRequestOrBuilder request,
      SpatePath path,
      Principal caller,
      long nowMicros) {
    this.table = table;
    this.changingTimes = changingTimes;
    this.request = request;
    this.caller = caller;
    this.nowMicros = nowMicros;
    this.path = new CachedPath(table, path);
    copies = new ArrayList<>(this.path.entries);
  }

  static boolean isCacheable(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case STAT, OPEN_FOR_READ, LIST, GET_CHILD_CHANGE_TIME -> !request.hasLocator();
      default -> false;
    };
  }

  /** Returns null if a copy is missing. The result builds the reply without the cache's lock. */
  @Nullable Supplier<ClientReply> prepareReply() {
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
      return findRangeEnd(last, path.unknownKey.name()) == null
          ? null
          : reportAbsence(path.unknownKey, lastDepth + 1);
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
      return readFile(last);
    }
    ancestorCount = depth + 1;
    if (!last.isDirectory()) {
      return null;
    }
    return request.hasList() ? readPage(last) : readChildChangeTime(last);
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

  private Supplier<ClientReply> reportAbsence(Key absentKey, int depth) {
    key = absentKey;
    ancestorCount = depth;
    boolean lastName =
        depth == path.path.getDepth() && (request.hasStat() || request.hasOpenForRead());
    return () ->
        ClientReply.newBuilder()
            .setStatus(Status.NOT_FOUND)
            .setMissingDepth(lastName ? 0 : depth)
            .build();
  }

  private @Nullable CachedEntry findFile(CachedEntry entry) {
    return entry.isLink() ? table.findEntry(Key.ofInode(entry.id)) : entry;
  }

  private @Nullable Supplier<ClientReply> readFile(CachedEntry entry) {
    CachedEntry file = findFile(entry);
    if (file == null
        || file.isAbsent()
        || (request.getFollowSymlink() && EntryRows.isSymlink(file.attributes))) {
      return null;
    }
    if (file != entry) {
      copies.add(file);
    }
    if (request.hasOpenForRead()) {
      return readOpen(file);
    }
    return prepareStat(entry, file, 0);
  }

  private @Nullable Supplier<ClientReply> readOpen(CachedEntry file) {
    if (file.opens.isEmpty()) {
      return null;
    }
    var variant = CachedOpen.Variant.of(request, caller, file.parseAttributes());
    for (CachedOpen open : file.opens) {
      if (open.canAnswer(variant, request, nowMicros)) {
        return () ->
            Messages.parse(ClientReply.parser(), open.reply()).toBuilder()
                .setAttributes(file.attributes)
                .build();
      }
    }
    return null;
  }

  /** Returns up to where all names from {@code start} on are known, or null if that one is not. */
  private @Nullable ByteString findRangeEnd(CachedEntry parent, ByteString start) {
    CachedDirectory directory = table.findDirectory(parent.id);
    if (directory == null) {
      return null;
    }
    ByteString end = null;
    for (CachedDirectory.Fragment fragment :
        directory.listAllFragments(parent.parseAttributes().getChildPartition())) {
      ByteString fragmentEnd = fragment.ranges.findEnd(start);
      if (fragmentEnd == null) {
        return null;
      }
      end = end == null || NameRanges.ORDER.compare(fragmentEnd, end) < 0 ? fragmentEnd : end;
      copies.add(directory.getListing(fragment));
    }
    return end;
  }

  static int getPageLimit(ListRequest request) {
    return request.getLimit() <= 0
        ? Requests.DEFAULT_PAGE_SIZE
        : Math.min(request.getLimit(), Requests.MAX_PAGE_SIZE);
  }

  private @Nullable Supplier<ClientReply> readPage(CachedEntry parent) {
    ByteString startAfter = request.getList().getStartAfter();
    ByteString end = findRangeEnd(parent, NameRanges.getSuccessor(startAfter));
    CachedDirectory directory = table.findDirectory(parent.id);
    if (end == null
        || directory == null
        || startAfter.size() > SpatePath.MAX_ESCAPED_NAME_BYTES
        || !startAfter.isValidUtf8()
        || !caller.hasAccess(parent.parseAttributes(), CachedPath.READ)) {
      return null;
    }
    int limit = getPageLimit(request.getList());
    ListingPage.Builder page =
        ListingPage.newBuilder().setDirectoryId(parent.id).setHasMore(!end.equals(NameRanges.MAX));
    for (CachedEntry entry : directory.entries.subMap(startAfter, false, end, false).values()) {
      if (entry.isAbsent()) {
        continue;
      }
      if (pageEntries.size() == limit) {
        page.setHasMore(true);
        break;
      }
      CachedEntry file = findFile(entry);
      if (file == null || file.isAbsent()) {
        return null;
      }
      if (file != entry) {
        copies.add(file);
      }
      pageEntries.add(new PageEntry(entry, file));
    }
    // A directory that a namenode lists in one atomic page must not take two here.
    if (page.getHasMore() && pageEntries.size() < Math.min(limit, Requests.DEFAULT_PAGE_SIZE)) {
      return null;
    }
    key = Key.ofListing(parent.id);
    return () -> encodePage(page);
  }

  private ClientReply encodePage(ListingPage.Builder page) {
    for (PageEntry entry : pageEntries) {
      CachedEntry file = Objects.requireNonNull(entry).file;
      page.addNames(entry.name.key.name()).addAttributes(file.attributes);
      if (file.isDirectory()) {
        page.setHasSubdirectory(true);
      }
    }
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setPage(page.build().toByteString())
        .build();
  }

  private @Nullable Supplier<ClientReply> readChildChangeTime(CachedEntry parent) {
    Attributes attributes = parent.parseAttributes();
    long micros = findGrantedTime(attributes);
    if (micros != 0) {
      key = Key.ofTime(parent.id);
    } else {
      copies.subList(ancestorCount, copies.size()).clear();
      micros = changingTimes.findPresentMicros(attributes, nowMicros);
    }
    return micros == 0
        ? null
        : prepareStat(parent, parent, changingTimes.applyFloor(attributes, micros));
  }

  /** Returns 0 if the time is unknown. */
  private long findGrantedTime(Attributes attributes) {
    CachedDirectory directory = table.findDirectory(attributes.getId());
    List<CachedDirectory.Fragment> fragments =
        directory == null ? List.of() : directory.listAllFragments(attributes.getChildPartition());
    if (fragments.isEmpty()) {
      return 0;
    }
    long micros = 0;
    for (CachedDirectory.Fragment fragment : fragments) {
      if (fragment.time == null) {
        return 0;
      }
      micros = Math.max(micros, fragment.time.micros);
      copies.add(fragment.time);
    }
    if (fragments.size() > 1 && micros > attributes.getMtimeSetMicros()) {
      micros += Fragments.TIME_LEAD_MICROS;
      return changingTimes.hasPassed(micros) ? micros : 0;
    }
    if (micros != 0) {
      return micros;
    }
    return attributes.getBirthMicros() != 0
        ? attributes.getBirthMicros()
        : attributes.getMtimeMicros();
  }

  /** Returns null if the request needs a handle that {@code name} lacks. */
  private @Nullable Supplier<ClientReply> prepareStat(
      CachedEntry name, CachedEntry file, long childChangeMicros) {
    ByteString handle = nowMicros < name.handleExpiryMicros ? name.handle : ByteString.EMPTY;
    if (request.getWithHandle() && handle.isEmpty()) {
      return null;
    }
    return () -> {
      ClientReply.Builder reply =
          ClientReply.newBuilder()
              .setStatus(Status.OK)
              .setAttributes(file.attributes)
              .setChildChangeMicros(childChangeMicros)
              .setHandle(
                  Messages.parse(EntryHandle.parser(), handle).toBuilder()
                      .setNamePartition(name.partition));
      if (file.contentVersion != 0) {
        reply.setContent(
            ContentReply.newBuilder()
                .setDataBytes(file.dataBytes)
                .setContent(FileContent.newBuilder().setVersion(file.contentVersion)));
      }
      return reply.build();
    };
  }
}
