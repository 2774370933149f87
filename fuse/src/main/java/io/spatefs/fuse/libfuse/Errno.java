package io.spatefs.fuse.libfuse;

import com.google.common.base.Throwables;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.stream.Stream;

/** Linux error numbers. */
public enum Errno {
  EPERM(1),
  ENOENT(2),
  EINTR(4),
  EIO(5),
  ENXIO(6),
  EAGAIN(11),
  ENOMEM(12),
  EACCES(13),
  EBUSY(16),
  EEXIST(17),
  ENOTDIR(20),
  EISDIR(21),
  EINVAL(22),
  ENFILE(23),
  EMFILE(24),
  EFBIG(27),
  ENOSPC(28),
  ERANGE(34),
  ENAMETOOLONG(36),
  ENOLCK(37),
  ENOTEMPTY(39),
  ENODATA(61),
  EOPNOTSUPP(95),
  ENOTCONN(107),
  ESTALE(116),
  EDQUOT(122);

  private static final LibC LIBC =
      NativeLibrary.bindFunctions(LibC.class, Linker.nativeLinker().defaultLookup());

  interface LibC {
    MemorySegment strerror(int number);
  }

  private final int number;

  Errno(int number) {
    this.number = number;
  }

  /** Returns {@code ENOSPC} or {@code EDQUOT} if that has caused {@code failure}. */
  public static Optional<Errno> findSpaceError(Throwable failure) {
    return findCause(failure, ENOSPC, EDQUOT);
  }

  /** Returns the one of {@code candidates} that has caused {@code failure}. */
  public static Optional<Errno> findCause(Throwable failure, Errno... candidates) {
    // Java reports an errno only as the text of strerror, which depends on the locale.
    String message = String.valueOf(Throwables.getRootCause(failure).getMessage());
    return Stream.of(candidates).filter(errno -> message.contains(errno.getText())).findFirst();
  }

  private String getText() {
    return LIBC.strerror(number).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  int getNumber() {
    return number;
  }
}
