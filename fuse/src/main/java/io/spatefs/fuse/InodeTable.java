package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the kernel's node ids, which are entry ids, to the paths that Spate's operations take. */
final class InodeTable {
  /** Where an inode was last seen. */
  record Link(Inode parent, String name) {}

  interface PathOperation<T> {
    T execute(List<SpatePath> paths) throws IOException;
  }

  private final Map<Long, Inode> inodes = new HashMap<>();
  private final Map<Link, Inode> inodesByLink = new HashMap<>();
  private final Map<Link, CompletableFuture<Boolean>> pendingRenames = new HashMap<>();

  /** The number of renames and removals made through this mount. */
  private long version;

  InodeTable(FileSnapshot root) {
    inodes.put(RecordKeys.ROOT_ID, new Inode(root));
  }

  synchronized Inode getInode(long id) {
    return requireNonNull(inodes.get(id));
  }

  synchronized long getParentId(Inode inode) {
    return inode.link == null ? inode.getId() : inode.link.parent().getId();
  }

  synchronized boolean hasNameSuffix(Inode inode, String suffix) {
    return inode.link != null && inode.link.name().endsWith(suffix);
  }

  synchronized long getVersion() {
    return version;
  }

  /** Counts a lookup whose request was sent when {@link #getVersion} was {@code startVersion}. */
  synchronized Inode addLookup(Link link, FileSnapshot snapshot, long startVersion) {
    Inode inode = inodes.computeIfAbsent(snapshot.attributes().getId(), _ -> new Inode(snapshot));
    inode.lookupCount++;
    if (inode.linkVersion <= startVersion) {
      moveInode(inode, link);
      inode.setUnlinked(false);
    }
    return inode;
  }

  /** Counts a descriptor as a lookup, because a forget request can overtake its release. */
  synchronized void retainInode(Inode inode) {
    inode.lookupCount++;
  }

  synchronized void forgetLookups(long id, long count) {
    Inode inode = getInode(id);
    inode.lookupCount -= count;
    if (inode.lookupCount <= 0 && inode.link != null) {
      inodes.remove(id);
      inodesByLink.remove(inode.link, inode);
    }
  }

  /** Records that {@code file}, as it was until now, has lost one name. */
  synchronized void recordRemoval(Attributes file) {
    Inode inode = inodes.get(file.getId());
    if (inode != null && HardLinks.getLinkCount(file) == 1) {
      inode.linkVersion = ++version;
      inode.setUnlinked(true);
    }
  }

  synchronized void beginRename(Link source) {
    pendingRenames.put(source, new CompletableFuture<>());
  }

  /** Returns the other inode that was last seen at {@code destination}, if any. */
  synchronized @Nullable Inode recordRename(long id, Link destination) {
    Inode replaced = inodesByLink.get(destination);

    Inode inode = inodes.get(id);
    if (inode != null) {
      inode.linkVersion = ++version;
      moveInode(inode, destination);
    }
    return replaced == inode ? null : replaced;
  }

  synchronized void endRename(Link source) {
    requireNonNull(pendingRenames.remove(source)).complete(true);
  }

  /**
   * Runs {@code operation} on the paths of {@code targets}; again if a rename here changed them.
   */
  <T> T callWithPaths(List<Inode> targets, PathOperation<T> operation) throws IOException {
    while (true) {
      List<SpatePath> paths = getPaths(targets);
      try {
        return operation.execute(paths);
      } catch (OperationFailedException e) {
        if (!isStalePath(e)) {
          throw e;
        }
        findPendingRenames(targets).forEach(CompletableFuture::join);
        if (getPaths(targets).equals(paths)) {
          throw e;
        }
      }
    }
  }

  static boolean isStalePath(SpateException failure) {
    return EnumSet.of(Status.NOT_FOUND, Status.NOT_DIRECTORY, Status.ID_MISMATCH)
        .contains(failure.getStatus());
  }

  private synchronized List<SpatePath> getPaths(List<Inode> targets) {
    return targets.stream()
        .map(
            inode ->
                SpatePath.parse(
                    listLinks(inode).stream()
                        .map(Link::name)
                        .collect(Collectors.joining("/", "/", ""))))
        .toList();
  }

  private synchronized List<CompletableFuture<Boolean>> findPendingRenames(List<Inode> targets) {
    return targets.stream()
        .flatMap(inode -> listLinks(inode).stream())
        .flatMap(link -> Stream.ofNullable(pendingRenames.get(link)))
        .toList();
  }

  private void moveInode(Inode inode, Link link) {
    // A late reply from before another client's renames could close a cycle.
    if (link.equals(inode.link)
        || link.parent() == inode
        || listLinks(link.parent()).stream().anyMatch(ancestor -> ancestor.parent() == inode)) {
      return;
    }
    inodesByLink.remove(inode.link, inode);
    inodesByLink.put(link, inode);
    inode.link = link;
  }

  /** Returns the links from the root to {@code inode}. */
  private static Deque<Link> listLinks(Inode inode) {
    Deque<Link> links = new ArrayDeque<>();
    for (Link link = inode.link; link != null; link = link.parent().link) {
      links.addFirst(link);
    }
    return links;
  }
}
