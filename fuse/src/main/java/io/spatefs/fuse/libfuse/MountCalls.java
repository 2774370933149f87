package io.spatefs.fuse.libfuse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The changes of the mount tree that libfuse does not offer. Only root can make them. */
final class MountCalls {
  private static final Functions LIBC =
      NativeLibrary.bindFunctions(Functions.class, Linker.nativeLinker().defaultLookup());

  private static final long SYS_OPEN_TREE = 428;
  private static final long SYS_MOVE_MOUNT = 429;
  private static final long AT_FDCWD = -100;
  private static final long OPEN_TREE_CLONE_CLOEXEC = 02000001;
  private static final long MOVE_MOUNT_F_EMPTY_PATH = 0x4;
  private static final long MOVE_MOUNT_BENEATH = 0x200;
  private static final int MNT_DETACH = 2;

  interface Functions {
    long syscall(long number, long first, long second, long third, long fourth, long fifth);

    int umount2(MemorySegment path, int flags);
  }

  private MountCalls() {}

  /**
   * Replaces the topmost mount at {@code target} by the one at {@code source}. Before Linux 6.5,
   * the directory below it is visible between two system calls.
   */
  static void replaceMount(Path source, Path target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long sourceName = arena.allocateFrom(source.toString()).address();
      long tree = LIBC.syscall(SYS_OPEN_TREE, AT_FDCWD, sourceName, OPEN_TREE_CLONE_CLOEXEC, 0, 0);
      detachMount(source);
      if (tree < 0) {
        throw new IOException("open_tree failed; unmount the dead mount at " + target);
      }
      boolean isBeneath = attachTree(tree, target, MOVE_MOUNT_BENEATH);
      boolean isReplaced = detachMount(target) && (isBeneath || attachTree(tree, target, 0));
      DescriptorCalls.LIBC.close((int) tree);
      if (!isReplaced) {
        throw new IOException("cannot replace the dead mount at " + target);
      }
    }
  }

  static boolean detachMount(Path mountPoint) {
    try (Arena arena = Arena.ofConfined()) {
      return LIBC.umount2(arena.allocateFrom(mountPoint.toString()), MNT_DETACH) == 0;
    }
  }

  private static boolean attachTree(long tree, Path target, long flags) {
    try (Arena arena = Arena.ofConfined()) {
      long emptyName = arena.allocateFrom("").address();
      long targetName = arena.allocateFrom(target.toString()).address();
      return LIBC.syscall(
              SYS_MOVE_MOUNT,
              tree,
              emptyName,
              AT_FDCWD,
              targetName,
              MOVE_MOUNT_F_EMPTY_PATH | flags)
          == 0;
    }
  }
}
