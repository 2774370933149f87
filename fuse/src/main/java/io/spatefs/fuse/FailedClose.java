package io.spatefs.fuse;

import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.fuse.libfuse.ErrnoException;
import java.io.IOException;

/**
 * A close(2) that has returned an error and kept its writes. Its job may be repeated elsewhere,
 * whose output they must not overwrite. See journal/bug-kept-writes-overwrite-rerun.md.
 *
 * @param version the file's version at the close
 * @param refresher fetches the file's snapshot
 */
record FailedClose(long version, AppendGate.Action refresher) {
  /** Returns whether another client has changed {@code inode} since the close. */
  boolean isSuperseded(Inode inode, IOException lastFailure) throws IOException {
    try {
      refresher.run();
    } catch (ErrnoException e) {
      // The file's path is lost, which does not prevent its publication.
      return false;
    }
    int ownCommitCount = lastFailure instanceof OutcomeUnknownException ? 1 : 0;
    return inode.getSnapshot().getVersion() > version + ownCommitCount;
  }
}
