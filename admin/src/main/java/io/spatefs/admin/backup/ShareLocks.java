package io.spatefs.admin.backup;

import com.google.common.io.Closer;
import io.spatefs.client.content.ByteLock;
import io.spatefs.protocol.config.WorkShare;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** The locks of one share of a backup or restore, on a file that all its shares can reach. */
final class ShareLocks implements Closeable {
  private static final long STATE_OFFSET = 0;
  private static final long ACTIVITY_OFFSET = 1;
  private static final long FIRST_SHARE_OFFSET = 2;

  private final Path file;
  private final String conflictMessage;
  private final Closer heldLocks = Closer.create();

  /** Creates {@code file} if necessary, and fails if another process runs the same share. */
  ShareLocks(Path file, WorkShare share, String conflictMessage) throws IOException {
    this.file = file;
    this.conflictMessage = conflictMessage;
    ByteLock.createFile(file);
    if (heldLocks.register(
            ByteLock.tryAcquire(file, FIRST_SHARE_OFFSET + share.index(), ByteLock.Mode.EXCLUSIVE))
        == null) {
      throw new IOException(conflictMessage);
    }
  }

  /** Waits for the lock under which shares start and finish, one at a time. */
  Closeable lockState() throws IOException {
    return ByteLock.acquire(file, STATE_OFFSET, ByteLock.Mode.EXCLUSIVE);
  }

  /** Records that this share works, until it is closed. Needs {@link #lockState}. */
  void markActive() throws IOException {
    heldLocks.register(ByteLock.acquire(file, ACTIVITY_OFFSET, ByteLock.Mode.SHARED));
  }

  /** Needs {@link #lockState}. */
  boolean isAnyShareActive() throws IOException {
    return ByteLock.isHeld(file, ACTIVITY_OFFSET);
  }

  /** Needs {@link #lockState}. */
  void requireNoActiveShare() throws IOException {
    if (isAnyShareActive()) {
      throw new IOException(conflictMessage);
    }
  }

  @Override
  public void close() throws IOException {
    heldLocks.close();
  }
}
