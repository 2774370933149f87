package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.EntryHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of one directory. One that is not split has a single fragment. */
final class CachedDirectory {
  private static final int OVERHEAD_BYTES = 272;
  private static final int FRAGMENT_OVERHEAD_BYTES = 208;
  private static final int MAX_OPENS_PER_ENTRY = 16;

  final long id;
  final NavigableMap<ByteString, CachedEntry> entries = new TreeMap<>(NameRanges.ORDER);

  /** Empty unless the directory is known to be split. */
  List<Integer> fragmentPartitions = List.of();

  /** The part of {@link CopyTable}'s total that this directory accounts for. */
  long accountedBytes;

  private final List<Fragment> fragments = new ArrayList<>(1);

  /** A second index of {@link #entries}, which spares a path walk the comparisons of names. */
  private final Map<ByteString, CachedEntry> subdirectories = new HashMap<>(2);

  private long entryBytes;

  /** What the owner of one partition has granted. */
  static final class Fragment {
    final int partition;
    final CacheSession session;

    /**
     * A name in these ranges is in {@link CachedDirectory#entries} if it exists in the fragment.
     */
    final NameRanges ranges = new NameRanges();

    Copy.@Nullable Time time;
    private Copy.@Nullable Listing listing;

    private Fragment(int partition, CacheSession session) {
      this.partition = partition;
      this.session = session;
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

  CachedDirectory(long id) {
    this.id = id;
  }

  @Nullable CachedEntry findEntry(ByteString name) {
    CachedEntry subdirectory = subdirectories.get(name);
    return subdirectory != null ? subdirectory : entries.get(name);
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
    if (!fragmentPartitions.isEmpty()) {
      return fragments.size() == fragmentPartitions.size() ? fragments : List.of();
    }
    Fragment base = findFragment(childPartition);
    return base != null && fragments.size() == 1 ? fragments : List.of();
  }

  boolean hasSession(CacheSession session) {
    return fragments.stream().anyMatch(fragment -> fragment.session == session);
  }

  Copy getListing(Fragment fragment) {
    if (fragment.listing == null) {
      fragment.listing = new Copy.Listing(id, fragment.session);
    }
    return fragment.listing;
  }

  /** Returns the stored entry. A repeated grant keeps the copy on which earlier answers depend. */
  CachedEntry putEntry(CachedEntry entry) {
    ByteString name = entry.key.name();
    CachedEntry previous = entries.putIfAbsent(name, entry);
    if (previous != null) {
      if (previous.hasSameGrant(entry)) {
        return previous;
      }
      dropName(name);
      entries.put(name, entry);
    }
    if (entry.isDirectory()) {
      subdirectories.put(name, entry);
    }
    entryBytes += entry.estimateBytes();
    return entry;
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
            .limit(MAX_OPENS_PER_ENTRY)
            .toList();
    entryBytes += entry.estimateBytes();
  }

  void putHandle(CachedEntry entry, EntryHandle handle, long sendMicros) {
    entryBytes -= entry.estimateBytes();
    entry.handle = handle.toByteString();
    entry.handleExpiryMicros = sendMicros + CachedOpen.MAX_HANDLE_AGE_MICROS;
    entryBytes += entry.estimateBytes();
  }

  void putTime(Fragment fragment, long micros) {
    if (fragment.time == null || fragment.time.micros != micros) {
      fragment.dropTime();
      fragment.time = new Copy.Time(id, fragment.session, micros);
    }
  }

  /** Makes {@code name} unknown. The client cannot tell which fragment it belongs to. */
  void dropName(ByteString name) {
    CachedEntry entry = entries.remove(name);
    if (entry != null) {
      subdirectories.remove(name);
      entry.dropped = true;
      entryBytes -= entry.estimateBytes();
    }
    for (Fragment fragment : fragments) {
      fragment.ranges.removeName(name);
      fragment.dropListing();
    }
  }

  void dropTime() {
    fragments.forEach(Fragment::dropTime);
  }

  /** Invalidates the answers that depend on this directory, which the caller discards. */
  void dropAll() {
    entries.values().forEach(entry -> entry.dropped = true);
    fragments.forEach(Fragment::dropListing);
    dropTime();
  }

  long estimateBytes() {
    long bytes = OVERHEAD_BYTES + entryBytes;
    for (Fragment fragment : fragments) {
      bytes += FRAGMENT_OVERHEAD_BYTES + fragment.ranges.estimateBytes();
    }
    return bytes;
  }
}
