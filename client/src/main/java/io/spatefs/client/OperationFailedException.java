package io.spatefs.client;

import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Symlink;
import org.jspecify.annotations.Nullable;

/** A final error, such as {@code NOT_FOUND}. The operation had no effect. */
public final class OperationFailedException extends SpateException {
  private static final long serialVersionUID = 1;

  private final @Nullable Symlink symlink;

  public OperationFailedException(Status status, String message) {
    this(status, message, null);
  }

  OperationFailedException(Status status, String message, @Nullable Symlink symlink) {
    super(status, message);
    this.symlink = symlink;
  }

  /** Returns the symbolic link at which the operation stopped, if that is why it failed. */
  @Nullable Symlink getSymlink() {
    return symlink;
  }
}
