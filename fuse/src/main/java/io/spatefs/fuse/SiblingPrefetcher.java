package io.spatefs.fuse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills the cache ahead of a program that visits the entries of a listing in order, such as find or
 * tar. Each entry would otherwise cost it sequential round trips.
 */
final class SiblingPrefetcher {
  static final int MAX_WINDOW_SIZE = 32;

  private static final int MAX_ENTRY_COUNT = 200_000;
  private static final int MIN_PAGE_WEIGHT = 20;

  /** A read whose answer a listing does not contain. */
  enum Access {
    STAT_DIRECTORY,
    LIST_DIRECTORY,
    OPEN_FILE,
    STAT_HARD_LINK;

    boolean appliesTo(Attributes entry) {
      return switch (this) {
        case STAT_DIRECTORY, LIST_DIRECTORY -> entry.getType() == EntryType.DIRECTORY;
        case OPEN_FILE -> entry.getType() == EntryType.FILE;
        case STAT_HARD_LINK -> entry.getLinkCount() > 0;
      };
    }

    ClientRequest.Builder createRequest(SpatePath path) {
      return switch (this) {
        case STAT_DIRECTORY -> Requests.getChildChangeTime(path).setWithHandle(true);
        case LIST_DIRECTORY -> Requests.list(path, Requests.DEFAULT_PAGE_SIZE);
        case OPEN_FILE, STAT_HARD_LINK -> Requests.openForRead(path).setWithHandle(true);
      };
    }
  }

  private record RecentListing(ListingPage listing, Map<Access, Scan> scans) {}

  private final MountState mount;
  private final Cache<Long, RecentListing> listingsByDirectory =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(Duration.ofMinutes(1))
          .maximumWeight(MAX_ENTRY_COUNT)
          .<Long, RecentListing>weigher(
              (_, page) -> MIN_PAGE_WEIGHT + page.listing().getNamesCount())
          .build();

  SiblingPrefetcher(MountState mount) {
    this.mount = mount;
  }

  /** Adds a page to the listing of {@code directory}, which most programs read whole first. */
  void recordPage(Inode directory, ByteString startAfter, ListingPage page) {
    RecentListing previous = listingsByDirectory.getIfPresent(directory.getId());
    ListingPage listing =
        previous != null
                && previous.listing().getHasMore()
                && previous.listing().getNamesList().getLast().equals(startAfter)
                && previous.listing().getNamesCount() <= MAX_ENTRY_COUNT / 2
            ? previous.listing().toBuilder().mergeFrom(page).setHasMore(page.getHasMore()).build()
            : page;
    listingsByDirectory.put(
        directory.getId(), new RecentListing(listing, new ConcurrentHashMap<>()));
  }

  /** Records an access that is about to happen, and waits for its prefetch if there is one. */
  void prepareAccess(Caller caller, InodeTable.@Nullable Link link, Access access) {
    RecentListing page =
        link == null ? null : listingsByDirectory.getIfPresent(link.parent().getId());
    if (link == null || page == null) {
      return;
    }
    page.scans()
        .computeIfAbsent(access, _ -> new Scan(page.listing(), access::appliesTo))
        .visitName(link.name(), name -> startRead(caller, link.parent(), name, access))
        .handle((_, _) -> true)
        .join();
  }

  private CompletableFuture<?> startRead(Caller caller, Inode parent, String name, Access access) {
    SpatePath path = mount.inodes.getPath(parent).resolve(name);
    return mount.startRead(mount.addParent(access.createRequest(path), caller, parent));
  }

  /** One kind of access to a listing. Its window doubles with each visit in order. */
  static final class Scan {
    private final ListingPage listing;
    private final BitSet skippedIndexes = new BitSet();
    private final NavigableMap<Integer, CompletableFuture<?>> readsByIndex = new TreeMap<>();
    private int lastIndex = -1;
    private int expectedIndex;
    private int nextReadIndex;
    private int windowSize;

    Scan(ListingPage listing, Predicate<Attributes> filter) {
      this.listing = listing;
      for (int index = 0; index < listing.getNamesCount(); index++) {
        skippedIndexes.set(index, !filter.test(DirectoryEntry.decode(listing, index).attributes()));
      }
      expectedIndex = findNextMatch(-1);
    }

    /** Starts the reads that follow {@code name}, and returns its own. */
    synchronized CompletableFuture<?> visitName(
        String name, Function<String, CompletableFuture<?>> reader) {
      int index =
          Collections.binarySearch(
              listing.getNamesList(),
              ByteString.copyFromUtf8(name),
              ByteString.unsignedLexicographicalComparator());
      CompletableFuture<?> read = readsByIndex.get(index);
      if (index >= 0 && index != lastIndex && !skippedIndexes.get(index)) {
        boolean inOrder = read != null || index == expectedIndex;
        windowSize = inOrder ? Math.clamp(2L * windowSize, 2, MAX_WINDOW_SIZE) : 0;
        (inOrder ? readsByIndex.headMap(index, true) : readsByIndex).clear();
        lastIndex = index;
        expectedIndex = findNextMatch(index);
        nextReadIndex = readsByIndex.isEmpty() ? expectedIndex : nextReadIndex;
        while (readsByIndex.size() < windowSize && nextReadIndex < listing.getNamesCount()) {
          readsByIndex.put(
              nextReadIndex, reader.apply(listing.getNames(nextReadIndex).toStringUtf8()));
          nextReadIndex = findNextMatch(nextReadIndex);
        }
      }
      return read == null ? CompletableFuture.completedFuture(null) : read;
    }

    private int findNextMatch(int previousIndex) {
      return skippedIndexes.nextClearBit(previousIndex + 1);
    }
  }
}
