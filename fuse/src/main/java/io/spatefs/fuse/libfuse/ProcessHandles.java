package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds in /proc the inodes of a mount that processes hold, of which FUSE reports only some. */
public record ProcessHandles(Path mountPoint) {
  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  private static final int AT_FDCWD = -100;

  /** AT_NO_AUTOMOUNT and AT_STATX_DONT_SYNC, with which no file system gets a request. */
  private static final int CACHED_ONLY_FLAGS = 0x800 | 0x4000;

  private static final int STATX_INO = 0x100;
  private static final int STATX_SIZE = 256;
  private static final int INODE_OFFSET = 32;
  private static final int DEVICE_OFFSET = 136;

  interface LibC {
    int statx(int directory, MemorySegment path, int flags, int mask, MemorySegment result);
  }

  private record FileId(long device, long inode) {}

  public Set<Long> findWorkingDirectories() {
    return findInodes(listProcesses().map(process -> new File(process, "cwd")));
  }

  /** Returns the inodes of working directories, root directories and descriptors. */
  public Set<Long> findAllHeldInodes() {
    return findInodes(
        listProcesses()
            .flatMap(
                process ->
                    Stream.concat(
                        Stream.of(new File(process, "cwd"), new File(process, "root")),
                        listFiles(new File(process, "fd")))));
  }

  private Set<Long> findInodes(Stream<File> links) {
    Set<Long> devices =
        readFileId(mountPoint.toFile()).map(FileId::device).collect(Collectors.toSet());
    return links
        .flatMap(ProcessHandles::readFileId)
        .filter(file -> devices.contains(file.device()))
        .map(file -> InodeNumbers.toEntryId(file.inode()))
        .collect(Collectors.toSet());
  }

  private static Stream<File> listProcesses() {
    return listFiles(new File("/proc")).filter(file -> Character.isDigit(file.getName().charAt(0)));
  }

  /** The result is empty for a process that has ended or belongs to another user. */
  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
  }

  private static Stream<FileId> readFileId(File file) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(STATX_SIZE, Long.BYTES);
      MemorySegment path = arena.allocateFrom(file.getPath());
      return LIBC.statx(AT_FDCWD, path, CACHED_ONLY_FLAGS, STATX_INO, result) != 0
          ? Stream.empty()
          : Stream.of(
              new FileId(
                  result.get(JAVA_LONG, DEVICE_OFFSET), result.get(JAVA_LONG, INODE_OFFSET)));
    }
  }
}
