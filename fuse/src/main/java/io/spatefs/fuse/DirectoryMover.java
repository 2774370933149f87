package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.ProcessHandles.WorkingDirectory;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves directories in the kernel by looking up their new names. A child process makes the lookups,
 * because a process that is killed while it waits for its own mount never ends. Its replies have
 * the node ids of working directories, even if {@link KernelAlias} has replaced them.
 */
final class DirectoryMover {
  private final MountState mount;
  private volatile Map<Inode, Long> staleNodeIds = Map.of();
  private volatile @Nullable ProcessHandle lookupProcess;

  DirectoryMover(MountState mount) {
    this.mount = mount;
  }

  /** The next call retries the working directories that the kernel fails to move. */
  void moveDirectories() throws IOException {
    staleNodeIds = findStaleWorkingDirectories();
    Set<SpatePath> paths = new LinkedHashSet<>(mount.inodes.consumeMovedPaths());
    paths.addAll(mount.inodes.getPaths(List.copyOf(staleNodeIds.keySet())));
    if (paths.isEmpty()) {
      return;
    }
    Process lookup =
        new ProcessBuilder("xargs", "-0", "stat")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    lookupProcess = lookup.toHandle();
    try (OutputStream arguments = lookup.getOutputStream()) {
      for (SpatePath path : paths) {
        arguments.write(FileNames.unescape(getLocalPath(path)));
        arguments.write(0);
      }
    }
  }

  /** Returns the node id of {@code inode} to move, if {@code thread} makes this class's lookups. */
  Optional<Long> findNodeIdToMove(CallingThread thread, Inode inode) {
    return Optional.ofNullable(staleNodeIds.get(inode)).filter(_ -> isLookupThread(thread));
  }

  /** The GETATTR that follows a lookup shows that the kernel has moved {@code nodeId}. */
  void confirmMove(CallingThread thread, Inode inode, long nodeId) {
    if (findNodeIdToMove(thread, inode).filter(expected -> expected == nodeId).isPresent()) {
      inode.alias.selectNodeId(nodeId);
    }
  }

  private boolean isLookupThread(CallingThread thread) {
    return ProcessHandle.of(thread.id())
        .flatMap(ProcessHandle::parent)
        .filter(parent -> parent.equals(lookupProcess))
        .isPresent();
  }

  private Map<Inode, Long> findStaleWorkingDirectories() {
    Map<Inode, Long> stale = new HashMap<>();
    Set<Long> heldNodeIds = new HashSet<>();
    for (WorkingDirectory directory : mount.processes.listWorkingDirectories()) {
      heldNodeIds.add(directory.nodeId());
      Inode inode = mount.inodes.findByNodeId(directory.nodeId());
      if (inode != null
          && !inode.isUnlinked()
          && mount.inodes.listLineage(inode).stream()
              .anyMatch(entry -> entry.alias.hasExtraNodeIds() || entry.alias.isMoving())
          && !directory.path().equals(getLocalPath(mount.inodes.getPath(inode)))) {
        stale.merge(
            inode,
            directory.nodeId(),
            (first, second) -> first == getNodeId(inode) ? first : second);
      }
    }
    Set<String> mountedNames = stale.isEmpty() ? Set.of() : mount.processes.listMountedNames();
    // The inode that loses the name would appear deleted, and mounts below it would be detached.
    stale
        .entrySet()
        .removeIf(
            entry -> {
              long nodeId = getNodeId(entry.getKey());
              return nodeId != entry.getValue()
                  && (heldNodeIds.contains(nodeId) || hasNameIn(entry.getKey(), mountedNames));
            });
    return stale;
  }

  private boolean hasNameIn(Inode inode, Set<String> names) {
    InodeTable.Link link = mount.inodes.findLink(inode);
    return link != null && names.contains(link.name());
  }

  private static long getNodeId(Inode inode) {
    return inode.alias.getNodeId(inode.getId());
  }

  private String getLocalPath(SpatePath path) {
    return mount.processes.mountPoint() + path.toString();
  }
}
