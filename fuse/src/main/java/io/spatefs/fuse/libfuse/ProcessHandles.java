package io.spatefs.fuse.libfuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import io.spatefs.protocol.FileNames;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private static final int AT_SYMLINK_FOLLOW = 0x400;
  private static final int FUSE_HANDLE_BYTES = 12;

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  interface LibC {
    int statx(int directory, MemorySegment path, int flags, int mask, MemorySegment result);

    int nameToHandleAt(
        int directory, MemorySegment path, MemorySegment handle, MemorySegment mountId, int flags);
  }

  /** A working directory's FUSE node id, and the path that the kernel has for it. */
  public record WorkingDirectory(long nodeId, String path) {}

  private record FileId(long device, long inode) {}

  public Set<Long> findWorkingDirectories() {
    return findInodes(listWorkingDirectoryLinks());
  }

  /** Returns the working directories on this mount. */
  public List<WorkingDirectory> listWorkingDirectories() {
    Set<Long> devices = readDevices();
    return listWorkingDirectoryLinks()
        .filter(link -> readFileId(link).anyMatch(file -> devices.contains(file.device())))
        .flatMap(ProcessHandles::readWorkingDirectory)
        .toList();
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

  /** Returns the kernel's number of the FUSE connection, which is the device's minor number. */
  public long getConnectionId() {
    return readFileId(mountPoint.toFile()).findFirst().orElseThrow().device() >>> Integer.SIZE;
  }

  /** Returns the names on the paths that any namespace has bound from this mount or mounted on. */
  public Set<String> listMountedNames() {
    String device = "0:" + getConnectionId();
    return listProcesses()
        .map(ProcessHandles::readMountTable)
        .distinct()
        .flatMap(table -> findMountedPaths(table, device))
        .flatMap(Splitter.on('/')::splitToStream)
        .map(name -> FileNames.escape(unescapeName(name).getBytes(ISO_8859_1)))
        .collect(Collectors.toSet());
  }

  /**
   * A line starts with the mount's id, its parent's id, its device, its root and its mount point.
   */
  private static Stream<String> findMountedPaths(String table, String device) {
    List<List<String>> mounts =
        table
            .lines()
            .map(Splitter.on(' ')::splitToList)
            .filter(fields -> fields.size() > 4)
            .toList();
    Map<String, List<String>> ownMountsById = new HashMap<>();
    mounts.stream()
        .filter(fields -> fields.get(2).equals(device))
        .forEach(fields -> ownMountsById.put(fields.get(0), fields));
    return Stream.concat(
        ownMountsById.values().stream().map(fields -> fields.get(3)),
        mounts.stream()
            .flatMap(
                fields ->
                    Stream.ofNullable(ownMountsById.get(fields.get(1)))
                        .filter(parent -> fields.get(4).startsWith(parent.get(4)))
                        .map(parent -> fields.get(4).substring(parent.get(4).length()))));
  }

  private static String readMountTable(File process) {
    try {
      return Files.readString(process.toPath().resolve("mountinfo"), ISO_8859_1);
    } catch (IOException e) {
      // The process has ended.
      return "";
    }
  }

  private static String unescapeName(String name) {
    return OCTAL_ESCAPE
        .matcher(name)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }

  private Set<Long> readDevices() {
    return readFileId(mountPoint.toFile()).map(FileId::device).collect(Collectors.toSet());
  }

  private Set<Long> findInodes(Stream<File> links) {
    Set<Long> devices = readDevices();
    return links
        .flatMap(ProcessHandles::readFileId)
        .filter(file -> devices.contains(file.device()))
        .map(file -> InodeNumbers.toEntryId(file.inode()))
        .collect(Collectors.toSet());
  }

  /** The kernel encodes a file handle without a request. */
  private static Stream<WorkingDirectory> readWorkingDirectory(File link) {
    try (Arena arena = Arena.ofConfined()) {
      // The size, the type, the high and the low half of the node id, and the generation.
      MemorySegment handle = arena.allocateFrom(JAVA_INT, FUSE_HANDLE_BYTES, 0, 0, 0, 0);
      MemorySegment path = arena.allocateFrom(link.getPath());
      MemorySegment mountId = arena.allocate(JAVA_INT);
      if (LIBC.nameToHandleAt(AT_FDCWD, path, handle, mountId, AT_SYMLINK_FOLLOW) != 0) {
        return Stream.empty();
      }
      int[] fields = handle.toArray(JAVA_INT);
      long nodeId = ((long) fields[2] << Integer.SIZE) | Integer.toUnsignedLong(fields[3]);
      return Stream.of(
          new WorkingDirectory(nodeId, Files.readSymbolicLink(link.toPath()).toString()));
    } catch (IOException e) {
      // The process has ended.
      return Stream.empty();
    }
  }

  private static Stream<File> listWorkingDirectoryLinks() {
    return listProcesses().map(process -> new File(process, "cwd"));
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
