package io.spatefs.fuse.libfuse;

import java.io.IOException;

/** Fails the current request with an error number. */
public final class ErrnoException extends IOException {
  private final Errno errno;

  public ErrnoException(Errno errno) {
    super(errno.name());
    this.errno = errno;
  }

  public Errno getErrno() {
    return errno;
  }
}
