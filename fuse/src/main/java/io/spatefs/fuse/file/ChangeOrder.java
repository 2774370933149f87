package io.spatefs.fuse.file;

import io.spatefs.client.Requests;
import io.spatefs.fuse.fence.LockSessions;
import io.spatefs.fuse.identity.Caller;
import io.spatefs.fuse.identity.Identities;
import io.spatefs.fuse.inode.Descriptor;
import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.inode.InodeTable;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.request.InodeRequests;
import io.spatefs.protocol.wire.FileTimes;
import java.io.IOException;

/** Orders a change after the writes and the locks that it may rely on. */
public record ChangeOrder(
    Identities identities, InodeRequests requests, LockSessions lockSessions, OpenFiles openFiles) {
  /** Identifies the caller of a change, which must not become visible before its earlier writes. */
  public Caller beginChange(Request request) throws IOException {
    return beginChange(request, 0);
  }

  private Caller beginChange(Request request, long exemptId) throws IOException {
    Caller caller = identities.identifyCaller(request.getThread());
    openFiles.runningChanges.addChange(request);
    openFiles.publishWritesOf(request.getThread(), exemptId);
    return addFences(caller);
  }

  /**
   * Tries to set {@code times} in the commit that publishes and ends the only writer of {@code
   * inode}. If this returns false, they need a change of their own.
   */
  public boolean publishWithTimes(Request request, Inode inode, FileTimes times)
      throws IOException {
    // The stores to a mapping would be published later, with a new mtime.
    if (inode.findOpener(Descriptor::isMappable).isPresent()
        || !inode.writers.isOnlyWriter(identities.identifyCaller(request.getThread()))) {
      return false;
    }
    Caller caller = beginChange(request, inode.getId());
    // A publication names only the lock sessions of its writes.
    return caller.lockSessionIds().isEmpty() && inode.writes.publishWithTimes(caller, times);
  }

  /**
   * Like {@link #beginChange}, for removing {@code link}. A file can be removed while its own
   * writes wait for space. Any other may be a marker, whose removal says that the writes are
   * complete.
   */
  public Caller beginRemoval(Request request, InodeTable.Link link) throws IOException {
    try {
      return beginChange(request);
    } catch (IOException e) {
      if (Errno.findSpaceError(e).isEmpty()) {
        throw e;
      }
      Caller caller = identities.identifyCaller(request.getThread());
      long id = requests.executeOnLink(caller, link, Requests::openForRead).attributes().getId();
      return beginChange(request, id);
    }
  }

  private Caller addFences(Caller caller) throws ErrnoException {
    return caller.withLockSessions(lockSessions.listFences(caller.thread(), 0));
  }
}
