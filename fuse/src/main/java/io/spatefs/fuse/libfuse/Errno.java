package io.spatefs.fuse.libfuse;

/** Linux error numbers. */
public enum Errno {
  EPERM(1),
  ENOENT(2),
  EINTR(4),
  EIO(5),
  ENXIO(6),
  EAGAIN(11),
  EACCES(13),
  EEXIST(17),
  ENOTDIR(20),
  EISDIR(21),
  EINVAL(22),
  EFBIG(27),
  ENOSPC(28),
  ERANGE(34),
  ENAMETOOLONG(36),
  ENOLCK(37),
  ENOTEMPTY(39),
  ENODATA(61),
  EOPNOTSUPP(95),
  ENOTCONN(107),
  ESTALE(116);

  private final int number;

  Errno(int number) {
    this.number = number;
  }

  int getNumber() {
    return number;
  }
}
