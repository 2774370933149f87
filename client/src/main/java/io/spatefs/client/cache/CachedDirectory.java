package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one directory. One that is not split has a single fragment. Only the loop changes
 * it, and holds its monitor meanwhile. Other threads take that to read ranges and times.
 */
final class CachedDirectory {
  private static final int OVERHEAD_BYTES = 272;
  private static final int FRAGMENT_OVERHEAD_BYTES = 208;

  final long id;
  final NavigableMap<ByteString, CachedEntry> entries = new TreeMap<>(NameRanges.ORDER);

  /** Empty unless the directory is known to be split. */
  volatile List<Integer> fragmentPartitions = List.of();

  /** The part of {@link CopyTable}'s total that this directory accounts for. */
  long accountedBytes;

  /** Read since {@link CopyTable} last considered its eviction. */
  volatile boolean referenced;

  private final List<Fragment> fragments = new ArrayList<>(1);

  /** The index of all directories' entries, which a path walk reads without a lock. */
  private final Map<Key, CachedEntry> entryIndex;

  private long entryBytes;

  /** What the owner of one partition has granted. */
  final class Fragment {
    final int partition;
    final CacheSession session;

    /** A name in these ranges is in {@link #entries} if it exists in the fragment. */
    final NameRanges ranges = new NameRanges();

    Copy.@Nullable Time time;
    private Copy.@Nullable Listing listing;

    private Fragment(int partition, CacheSession session) {
      this.partition = partition;
      this.session = session;
    }

    CachedDirectory getDirectory() {
      return CachedDirectory.this;
    }

    Copy getListing() {
      if (listing == null) {
        listing = new Copy.Listing(id, session);
      }
      return listing;
    }

    void putTime(long micros) {
      if (time == null || time.micros != micros) {
        dropTime();
        time = new Copy.Time(id, session, micros);
      }
    }

    private void dropTime() {
      if (time != null) {
        time.dropped = true;
        time = null;
      }
    }

    private void dropListing() {
      if (listing != null) {
        listing.dropped = true;
        listing = null;
      }
    }
  }

  CachedDirectory(long id, Map<Key, CachedEntry> entryIndex) {
    this.id = id;
    this.entryIndex = entryIndex;
  }

  void markReferenced() {
    // A write on every hit would move the cache line between the cores.
    if (!referenced) {
      referenced = true;
    }
  }

  @Nullable Fragment findFragment(int partition) {
    for (Fragment fragment : fragments) {
      if (fragment.partition == partition) {
        return fragment;
      }
    }
    return null;
  }

  Fragment openFragment(int partition, CacheSession session) {
    Fragment fragment = findFragment(partition);
    if (fragment == null) {
      fragment = new Fragment(partition, session);
      fragments.add(fragment);
    }
    return fragment;
  }

  /** Returns the fragments that make up the directory, or none if one has granted nothing. */
  List<Fragment> listAllFragments(int childPartition) {
    if (isSplit()) {
      return fragments.size() == fragmentPartitions.size() ? fragments : List.of();
    }
    return fragments.size() == 1 && fragments.get(0).partition == childPartition
        ? fragments
        : List.of();
  }

  boolean isSplit() {
    return !fragmentPartitions.isEmpty();
  }

  boolean hasSession(CacheSession session) {
    return fragments.stream().anyMatch(fragment -> fragment.session == session);
  }

  /** A repeated grant keeps the copy on which earlier answers depend. */
  void putEntry(CachedEntry entry) {
    ByteString name = entry.key.name();
    CachedEntry previous = entryIndex.get(entry.key);
    if (previous != null) {
      if (previous.hasSameGrant(entry)) {
        return;
      }
      dropName(name);
    }
    entries.put(name, entry);
    entryIndex.put(entry.key, entry);
    entryBytes += entry.estimateBytes();
  }

  /** Closes the gap that {@link #dropName} has left in the ranges, once the name has an entry. */
  void restoreName(ByteString name) {
    fragments.forEach(fragment -> fragment.ranges.restoreName(name));
  }

  void putOpen(CachedEntry entry, CachedOpen open) {
    entryBytes -= entry.estimateBytes();
    entry.opens =
        Stream.concat(
                Stream.of(open), entry.opens.stream().filter(other -> !open.canReplace(other)))
            .toList();
    entryBytes += entry.estimateBytes();
  }

  void putHandle(CachedEntry entry, CachedEntry.Handle handle) {
    entryBytes -= entry.estimateBytes();
    entry.handle = handle;
    entryBytes += entry.estimateBytes();
  }

  /** Makes {@code name} unknown, whichever fragment it belongs to. */
  void dropName(ByteString name) {
    dropKey(new Key(id, name), fragment -> true);
  }

  /** Makes a name or the time unknown, in the fragments that {@code filter} selects. */
  void dropKey(Key key, Predicate<Fragment> filter) {
    CachedEntry entry = entries.remove(key.name());
    if (entry != null) {
      dropEntry(entry);
    }
    for (Fragment fragment : fragments) {
      if (key.isTime()) {
        if (filter.test(fragment)) {
          fragment.dropTime();
        }
      } else if (filter.test(fragment) || (entry != null && entry.fragment == fragment)) {
        fragment.ranges.removeName(key.name());
        fragment.dropListing();
      }
    }
  }

  void dropAll() {
    entries.values().forEach(this::dropEntry);
    entries.clear();
    fragments.forEach(Fragment::dropListing);
    fragments.forEach(Fragment::dropTime);
    fragments.clear();
  }

  long estimateBytes() {
    long bytes = OVERHEAD_BYTES + entryBytes;
    for (Fragment fragment : fragments) {
      bytes += FRAGMENT_OVERHEAD_BYTES + fragment.ranges.estimateBytes();
    }
    return bytes;
  }

  private void dropEntry(CachedEntry entry) {
    entry.dropped = true;
    entryIndex.remove(entry.key);
    entryBytes -= entry.estimateBytes();
  }
}
