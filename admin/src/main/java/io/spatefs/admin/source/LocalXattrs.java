package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads extended attributes through libc. The JDK sees only the {@code user} namespace, which does
 * not hold ACLs, and opens every file to do so.
 */
final class LocalXattrs {
  /** Linux's limit for a value, and for the list of names. */
  private static final int MAX_BYTES = 1 << 16;

  private static final int EOPNOTSUPP = 95;
  private static final MethodHandle LIST =
      LibC.bindFunction("llistxattr", ADDRESS, ADDRESS, JAVA_LONG);
  private static final MethodHandle GET =
      LibC.bindFunction("lgetxattr", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);

  private LocalXattrs() {}

  /** Returns the attributes of {@code file} whose names {@code filter} accepts, by name. */
  static List<ExtendedAttribute> readAll(Path file, Predicate<String> filter) throws IOException {
    List<ExtendedAttribute> xattrs = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment path = allocateString(arena, LocalPaths.getBytes(file));
      if (call(file, errno, () -> (long) LIST.invokeExact(errno, path, MemorySegment.NULL, 0L))
          == 0) {
        return xattrs;
      }
      MemorySegment buffer = arena.allocate(MAX_BYTES);
      long capacity = buffer.byteSize();
      long length = call(file, errno, () -> (long) LIST.invokeExact(errno, path, buffer, capacity));
      String names = new String(buffer.asSlice(0, length).toArray(JAVA_BYTE), ISO_8859_1);
      for (String rawName : Splitter.on('\0').omitEmptyStrings().split(names)) {
        if (filter.test(rawName)) {
          byte[] nameBytes = rawName.getBytes(ISO_8859_1);
          MemorySegment name = allocateString(arena, nameBytes);
          length =
              call(file, errno, () -> (long) GET.invokeExact(errno, path, name, buffer, capacity));
          xattrs.add(
              ExtendedAttribute.newBuilder()
                  .setName(FileNames.escape(nameBytes))
                  .setValue(ByteString.copyFrom(buffer.asSlice(0, length).asByteBuffer()))
                  .build());
        }
      }
    }
    xattrs.sort(Comparator.comparing(ExtendedAttribute::getName));
    return xattrs;
  }

  /** Returns the length that {@code function} returns, or 0 on a file system without xattrs. */
  private static long call(Path file, MemorySegment errno, LibC.NativeCall function)
      throws IOException {
    long length = LibC.callFunction(function);
    if (length < 0 && errno.get(JAVA_INT, 0) != EOPNOTSUPP) {
      throw new IOException(
          file + ": cannot read extended attributes: errno " + errno.get(JAVA_INT, 0));
    }
    return Math.max(0, length);
  }

  static MemorySegment allocateString(Arena arena, byte[] bytes) {
    return arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(bytes, bytes.length + 1));
  }
}
