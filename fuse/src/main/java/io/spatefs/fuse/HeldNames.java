package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.ProcessHandles;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The entries that processes or mounts use, and their ancestors, as far as /proc shows them. */
record HeldNames(Set<Inode> inodes, Set<String> mountedNames) {
  static HeldNames scan(InodeTable table, ProcessHandles processes) {
    Set<Inode> held =
        Stream.concat(
                processes.findAllHeldInodes().stream()
                    .flatMap(id -> Stream.ofNullable(table.findInode(id))),
                table.listOpenInodes().stream())
            .flatMap(inode -> table.listLineage(inode).stream())
            .collect(Collectors.toSet());
    return new HeldNames(held, processes.listMountedNames());
  }

  /** {@code name} is the one that the kernel has for {@code inode}. */
  boolean contains(Inode inode, String name) {
    return inodes.contains(inode) || mountedNames.contains(name);
  }
}
