package io.spatefs.client.cache;

import io.spatefs.client.core.LruMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All copies of a cache, bounded in bytes. It evicts whole directories, least recently used first.
 */
final class CopyTable {
  private final long maxBytes;

  /** An inode counts as a directory with the id of its file, so that it is evicted by itself. */
  private final Map<Long, CachedDirectory> directories = new LruMap<>(Integer.MAX_VALUE);

  private long byteCount;

  CopyTable(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long getTableId(Key key) {
    return key.isInode() ? Long.parseUnsignedLong(key.name().toStringUtf8()) : key.directoryId();
  }

  long getByteCount() {
    return byteCount;
  }

  @Nullable CachedDirectory findDirectory(long id) {
    return directories.get(id);
  }

  @Nullable CachedEntry findEntry(Key key) {
    CachedDirectory directory = directories.get(getTableId(key));
    return directory == null ? null : directory.findEntry(key.name());
  }

  /** Drops the directory first if another session, that of an earlier owner, has granted it. */
  CachedDirectory openDirectory(long id, int partition, CacheSession session) {
    CachedDirectory directory = directories.get(id);
    CachedDirectory.Fragment fragment =
        directory == null ? null : directory.findFragment(partition);
    if (fragment != null && fragment.session != session) {
      dropDirectory(id);
    }
    directory = directories.computeIfAbsent(id, CachedDirectory::new);
    directory.openFragment(partition, session);
    return directory;
  }

  /** Must follow each change of {@code directory}. */
  void updateByteCount(CachedDirectory directory) {
    long bytes = directory.estimateBytes();
    byteCount += bytes - directory.accountedBytes;
    directory.accountedBytes = bytes;
  }

  void evictExcess() {
    while (byteCount > maxBytes) {
      dropDirectory(directories.keySet().iterator().next());
    }
  }

  void dropKey(Key key) {
    CachedDirectory directory = directories.get(getTableId(key));
    if (directory == null) {
      return;
    }
    if (key.isTime()) {
      directory.dropTime();
    } else {
      directory.dropName(key.name());
    }
    updateByteCount(directory);
    evictExcess();
  }

  void dropDirectory(long id) {
    CachedDirectory directory = directories.remove(id);
    if (directory != null) {
      directory.dropAll();
      byteCount -= directory.accountedBytes;
    }
  }

  void dropDirectories(Predicate<CachedDirectory> filter) {
    directories.values().stream()
        .filter(filter)
        .toList()
        .forEach(directory -> dropDirectory(directory.id));
  }
}
