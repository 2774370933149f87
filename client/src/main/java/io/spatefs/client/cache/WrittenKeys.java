package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.client.core.LruMap;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.EntryLocator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the keys that a mutation writes. An error affects speed only: a key that is missing here
 * is invalidated by its owner, and a needless one is fetched again.
 */
final class WrittenKeys {
  private static final int MAX_PARENT_ID_COUNT = 1_024;

  private final CopyTable copies;

  /**
   * The directories of recent mutations, by path. The loss of one instance can drop an ancestor of
   * all paths in all caches, and every mutation would then wait for its own cache's invalidation.
   */
  private final Map<SpatePath, Long> parentIds = new LruMap<>(MAX_PARENT_ID_COUNT);

  /** Those of the current prediction. */
  private final Set<Key> keys = new LinkedHashSet<>();

  WrittenKeys(CopyTable copies) {
    this.copies = copies;
  }

  List<Key> predictKeys(ClientRequestOrBuilder request, CachedPath path) {
    keys.clear();
    // No cache holds a registration, and the reply could not grant the entry again.
    if (!request.getCommitContent().getDeferred()) {
      addKeys(request, path);
    }
    return List.copyOf(keys);
  }

  /** Returns whether {@code request} writes an entry that a cache can hold. */
  static boolean writesEntry(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case CREATE,
          MKDIR,
          CREATE_SYMLINK,
          DELETE,
          RENAME,
          LINK,
          SET_ATTRIBUTES,
          OPEN_FOR_WRITE,
          COMMIT_CONTENT ->
          true;
      default -> false;
    };
  }

  private void addKeys(ClientRequestOrBuilder request, CachedPath path) {
    Key key = findLastKey(path, request.getExpectedParentId());
    switch (request.getOperationCase()) {
      case CREATE -> {
        ByteString temporaryName = request.getCreate().getTemporaryName();
        if (key != null && !temporaryName.isEmpty()) {
          key = new Key(key.directoryId(), temporaryName);
        }
        addName(key, request.getCreate().getReplace());
      }
      case MKDIR, CREATE_SYMLINK -> addName(key == null ? findMissingKey(path) : key, false);
      case DELETE -> addName(key, true);
      case RENAME -> {
        addName(key, true);
        addName(
            findDestinationKey(request, request.getRename().getExpectedDestinationParentId()),
            request.getRename().getReplace());
      }
      case LINK -> {
        addAttributes(key);
        addName(
            findDestinationKey(request, request.getLink().getExpectedDestinationParentId()), false);
      }
      case SET_ATTRIBUTES, OPEN_FOR_WRITE -> addAttributes(key);
      case COMMIT_CONTENT -> {
        // The file may have moved from where it was opened, and from the request's path too.
        EntryLocator locator = request.getLocator();
        addFile(new Key(locator.getDirectoryId(), locator.getName()), request.getExpectedId());
        addFile(key, request.getExpectedId());
        addFile(Key.ofInode(request.getExpectedId()), request.getExpectedId());
      }
      default -> {}
    }
  }

  /** Unless {@code replace} is set, a mutation fails if the name exists. */
  private void addName(@Nullable Key key, boolean replace) {
    CachedEntry entry = key == null ? null : copies.findEntry(key);
    if (key != null && (replace || entry == null || entry.isAbsent())) {
      keys.add(key);
      CachedDirectory directory = copies.findDirectory(key.directoryId());
      // A release would drop the times of all fragments, and an invalidation drops only one.
      if (directory == null || !directory.isSplit()) {
        keys.add(Key.ofTime(key.directoryId()));
      }
      addAttributes(key);
    }
  }

  private void addFile(@Nullable Key key, long fileId) {
    CachedEntry entry = key == null ? null : copies.findEntry(key);
    if (entry != null && entry.id == fileId) {
      addAttributes(key);
    }
  }

  private void addAttributes(@Nullable Key key) {
    if (key != null) {
      CachedEntry entry = copies.findEntry(key);
      keys.add(entry != null && entry.isLink() ? Key.ofInode(entry.id) : key);
    }
  }

  private @Nullable Key findDestinationKey(ClientRequestOrBuilder request, long expectedParentId) {
    return findLastKey(
        new CachedPath(copies, SpatePath.decode(ClientRequests.getDestination(request))),
        expectedParentId);
  }

  private @Nullable Key findLastKey(CachedPath path, long expectedParentId) {
    if (path.path.isRoot()) {
      return Key.ROOT;
    }
    long parentId = expectedParentId == 0 ? findParentId(path) : expectedParentId;
    return parentId == 0 ? null : Key.ofName(parentId, path.path, path.path.getDepth() - 1);
  }

  /** Returns 0 if the parent is unknown, or known not to be a directory. */
  private long findParentId(CachedPath path) {
    SpatePath parentPath = path.path.getParent();
    CachedEntry parent = path.findEntry(parentPath.getDepth());
    if (parent != null && parent.isDirectory()) {
      parentIds.put(parentPath, parent.id);
      return parent.id;
    }
    return path.unknownKey == null ? 0 : parentIds.getOrDefault(parentPath, 0L);
  }

  /** Returns the first name that a recursive mkdir creates, if that is known to be absent. */
  private static @Nullable Key findMissingKey(CachedPath path) {
    CachedEntry last = path.findEntry(path.entries.size() - 1);
    return last != null && last.isAbsent() ? last.key : null;
  }
}
