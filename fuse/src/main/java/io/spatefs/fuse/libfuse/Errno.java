package io.spatefs.fuse.libfuse;

/** Linux error numbers. */
public enum Errno {
  EPERM(1),
  ENOENT(2),
  EIO(5),
  EACCES(13),
  EEXIST(17),
  ENOTDIR(20),
  EISDIR(21),
  EINVAL(22),
  ENAMETOOLONG(36),
  ENOTEMPTY(39),
  ENODATA(61),
  EILSEQ(84),
  ESTALE(116);

  private final int number;

  Errno(int number) {
    this.number = number;
  }

  int getNumber() {
    return number;
  }
}
