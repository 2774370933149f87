package io.spatefs.admin.source;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.ExtendedAttribute;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** The access ACLs of local files, of which the JDK shows only the mask. */
public final class LocalAcls {
  private static final MethodHandle SET =
      LibC.bindFunction("lsetxattr", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle REMOVE = LibC.bindFunction("lremovexattr", ADDRESS, ADDRESS);

  private LocalAcls() {}

  /** Returns {@code mode} without the bits that grant anybody more than the ACL of {@code file}. */
  static int restrictMode(int mode, Path file) throws IOException {
    int restricted = mode;
    for (ExtendedAttribute acl : LocalXattrs.readAll(file, SourcePermissions.ACL_NAMES::contains)) {
      restricted = SourcePermissions.restrictByAccess(restricted, acl, Files.isDirectory(file));
    }
    return restricted;
  }

  /** Gives {@code copy} the POSIX ACL of {@code original}, or removes its own if that has none. */
  public static void copyAcl(Path original, Path copy) throws IOException {
    ByteString acl = readAcl(original);
    if (acl.equals(readAcl(copy))) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment path = LocalXattrs.allocateString(arena, LocalPaths.getBytes(copy));
      MemorySegment name = arena.allocateFrom(PosixAcl.XATTR_NAME);
      MemorySegment value = arena.allocateFrom(JAVA_BYTE, acl.toByteArray());
      long result =
          LibC.callFunction(
              () ->
                  acl.isEmpty()
                      ? (long) REMOVE.invokeExact(errno, path, name)
                      : (long) SET.invokeExact(errno, path, name, value, value.byteSize(), 0));
      // Both functions return an int.
      if ((int) result < 0) {
        throw new IOException(original + ": cannot copy the ACL: errno " + errno.get(JAVA_INT, 0));
      }
    }
  }

  private static ByteString readAcl(Path file) throws IOException {
    return LocalXattrs.readAll(file, PosixAcl.XATTR_NAME::equals).stream()
        .map(ExtendedAttribute::getValue)
        .findAny()
        .orElse(ByteString.EMPTY);
  }
}
