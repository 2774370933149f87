package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which entries a directory's path resolved through. A walk costs about ten dependent
 * memory accesses per name; checking that those entries are still current costs one.
 */
public final class PathMemo {
  private static final int MAX_SLOT_COUNT = 1 << 16;
  private static final int CACHE_BYTES_PER_SLOT = 4096;
  private static final int MAX_PATH_BYTES = 512;

  /** An occasional walk marks the ancestors as used, so that they are not evicted. */
  private static final int HITS_PER_WALK = 128;

  /** Direct-mapped: a colliding path replaces the earlier one. */
  private final @Nullable Resolution[] slots;

  private static final class Resolution {
    final byte[] path;
    final CachedEntry[] entries;
    int hitCount;

    Resolution(byte[] path, CachedEntry[] entries) {
      this.path = path;
      this.entries = entries;
    }
  }

  public PathMemo(long cacheBytes) {
    slots =
        new Resolution
            [Integer.highestOneBit(
                Math.clamp(cacheBytes / CACHE_BYTES_PER_SLOT, 16, MAX_SLOT_COUNT))];
  }

  /** Returns the current entries from the root to {@code directory}, or null. */
  public CachedEntry @Nullable [] find(SpatePath directory) {
    Resolution resolution = slots[getSlot(directory)];
    if (resolution == null
        || !directory.hasEncoding(resolution.path)
        || ++resolution.hitCount % HITS_PER_WALK == 0) {
      return null;
    }
    for (CachedEntry entry : resolution.entries) {
      if (!entry.isTraversable()) {
        return null;
      }
    }
    return resolution.entries;
  }

  public void put(SpatePath directory, List<CachedEntry> entries) {
    ByteString encoded = directory.encode();
    if (encoded.size() <= MAX_PATH_BYTES) {
      slots[getSlot(directory)] =
          new Resolution(encoded.toByteArray(), entries.toArray(new CachedEntry[0]));
    }
  }

  private int getSlot(SpatePath directory) {
    return directory.hashCode() & (slots.length - 1);
  }
}
