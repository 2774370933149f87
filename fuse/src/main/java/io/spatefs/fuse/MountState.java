package io.spatefs.fuse;

import com.sun.security.auth.module.UnixSystem;
import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.CacheTimeouts;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** What the callbacks of one mount share. */
final class MountState {
  final FileContents contents;
  final InodeTable inodes;
  final Identities identities;
  final WriteClock clock = new WriteClock(() -> Timestamps.toMicros(Instant.now()));
  final LockSessions lockSessions;
  final LockOwners lockOwners = new LockOwners(this);
  final OpenFiles openFiles;
  final boolean kernelCaching;
  final boolean directoryCaching;

  interface InodeOperation<T> {
    T execute(SpatePath path) throws IOException;
  }

  interface EntrySource {
    FileSnapshot fetchEntry() throws IOException;
  }

  MountState(FileContents contents, CacheTimeouts timeouts) throws IOException {
    this.contents = contents;
    lockSessions = new LockSessions(contents.getClient());
    openFiles = new OpenFiles(clock, lockSessions);
    kernelCaching = !timeouts.allEntries().isZero();
    directoryCaching = !timeouts.directoryNames().isZero();
    UnixSystem process = new UnixSystem();
    identities =
        new Identities(contents.getClient().getPrincipal(), process.getUid(), process.getGid());
    inodes =
        new InodeTable(FileSnapshot.decode(executeRequest(Requests.openForRead(SpatePath.ROOT))));
  }

  Caller identifyCaller(Request request) {
    return identities.identifyCaller(request.getThread());
  }

  /** Identifies the caller of a change, which must not become visible before its earlier writes. */
  Caller beginChange(Request request) throws IOException {
    Caller caller = identifyCaller(request);
    openFiles.publishWritesOf(request.getThread());
    return caller.withLockSessions(lockSessions.listFences(request.getThread(), 0));
  }

  InodeTable.Link createLink(long parentId, String name) throws ErrnoException {
    if (FileNames.unescape(name).length > SpatePath.MAX_NAME_BYTES) {
      throw new ErrnoException(Errno.ENAMETOOLONG);
    }
    return new InodeTable.Link(inodes.getInode(parentId), name);
  }

  ClientReply executeRequest(ClientRequest.Builder request) throws SpateException {
    long sentMicros = clock.getWallClockMicros();
    ClientReply reply = contents.getClient().execute(request);
    clock.observeReply(sentMicros, reply.getTimestampMicros());
    return reply;
  }

  /** Runs a request on a name, which fails if the parent's path now leads to another directory. */
  FileSnapshot executeOnLink(
      Caller caller, InodeTable.Link link, Function<SpatePath, ClientRequest.Builder> request)
      throws IOException {
    return callOnLink(
        link,
        path ->
            FileSnapshot.decode(
                executeRequest(
                    caller
                        .addIdentity(request.apply(path))
                        .setExpectedParentId(link.parent().getId()))));
  }

  <T> T callOnLink(InodeTable.Link link, InodeOperation<T> operation) throws IOException {
    return inodes.callWithPaths(
        List.of(link.parent()), paths -> operation.execute(paths.getFirst().resolve(link.name())));
  }

  /** Runs a request on exactly {@code inode}. */
  ClientReply executeOnInode(
      Caller caller, Inode inode, Function<SpatePath, ClientRequest.Builder> request)
      throws IOException {
    return callOnInode(
        inode,
        path ->
            executeRequest(caller.addIdentity(request.apply(path)).setExpectedId(inode.getId())));
  }

  /**
   * Fails with {@code ESTALE}, which makes the kernel look the path up again, if the inode left it.
   */
  <T> T callOnInode(Inode inode, InodeOperation<T> operation) throws IOException {
    try {
      return inodes.callWithPaths(List.of(inode), paths -> operation.execute(paths.getFirst()));
    } catch (OperationFailedException e) {
      throw InodeTable.isStalePath(e) ? new ErrnoException(Errno.ESTALE) : e;
    }
  }

  /** Adds a writable descriptor, which {@link OpenFiles#releaseDescriptor} ends. */
  void openForWrite(Caller caller, Inode inode, boolean truncate) throws IOException {
    if (inode.reopenUnlinked(caller)) {
      if (truncate) {
        openFiles.editFile(inode, caller.thread(), file -> file.truncate(0));
      }
      return;
    }
    callOnInode(
        inode,
        path -> {
          inode.openForWrite(
              contents,
              caller.addIdentity(Requests.openForWrite(path, truncate)),
              caller.thread().id());
          return inode;
        });
    openFiles.addDescriptor(inode, null);
  }

  /** Runs a read of {@code inode}, and adopts the result. */
  ClientReply fetchSnapshot(
      Caller caller, Inode inode, Function<SpatePath, ClientRequest.Builder> request)
      throws IOException {
    long requestNanos = System.nanoTime();
    ClientReply reply = executeOnInode(caller, inode, request);
    inode.updateSnapshot(FileSnapshot.decode(reply), requestNanos);
    return reply;
  }

  /** Fetches a non-directory's attributes and extents, if the caller can still reach its path. */
  void refreshSnapshot(Caller caller, Inode inode) throws IOException {
    try {
      if (!inode.isUnlinked()) {
        fetchSnapshot(caller, inode, Requests::openForRead);
      }
    } catch (ErrnoException | OperationFailedException e) {
      // A descriptor outlives its path, and keeps the last snapshot.
    }
  }

  Stat fetchStat(Caller caller, Inode inode) throws IOException {
    if (!isDirectory(inode)) {
      refreshSnapshot(caller, inode);
      openFiles.dropStalePages(inode);
      return createStat(inode);
    }
    try {
      return fetchDirectoryStat(caller, inode);
    } catch (ErrnoException | OperationFailedException e) {
      // The kernel may have reached this directory through a stale cached name.
      if (directoryCaching && !inode.isUnlinked()) {
        throw e;
      }
      return createStat(inode);
    }
  }

  /** Runs {@code operation} on a name, counts a lookup of the result, and replies with it. */
  void replyEntry(
      Request request,
      Caller caller,
      InodeTable.Link link,
      Function<SpatePath, ClientRequest.Builder> operation)
      throws IOException {
    replyEntry(request, caller, link, () -> executeOnLink(caller, link, operation));
  }

  void replyEntry(Request request, Caller caller, InodeTable.Link link, EntrySource source)
      throws IOException {
    long startVersion = inodes.getVersion();
    long requestNanos = System.nanoTime();
    FileSnapshot snapshot = source.fetchEntry();
    Inode inode = inodes.addLookup(link, snapshot, startVersion);
    boolean delivered = false;
    try {
      inode.updateSnapshot(snapshot, requestNanos);
      // Without caching, stat always sends a separate request for the attributes.
      delivered =
          request.replyEntry(
              kernelCaching && isDirectory(inode)
                  ? fetchDirectoryStat(caller, inode)
                  : createStat(inode));
    } finally {
      if (!delivered) {
        inodes.forgetLookups(inode.getId(), 1);
      }
    }
  }

  Stat createStat(Inode inode) {
    return createStat(inode, inode.getAttributes());
  }

  static boolean isDirectory(Inode inode) {
    return inode.getSnapshot().attributes().getType() == EntryType.DIRECTORY;
  }

  private Stat createStat(Inode inode, Attributes attributes) {
    return new Stat(
        attributes.getId(),
        Stat.getTypeBits(attributes.getType()) | attributes.getMode(),
        // For a directory, 1 tells programs such as find that the subdirectory count is unknown.
        inode.isUnlinked() ? 0 : HardLinks.getLinkCount(attributes),
        identities.users.getId(attributes.getOwner()),
        identities.groups.getId(attributes.getGroup()),
        attributes.getDevice(),
        attributes.getSize(),
        inode.getAllocatedBytes(),
        Timestamps.getAtime(attributes),
        Timestamps.getMtime(attributes),
        Timestamps.getCtime(attributes));
  }

  /** In POSIX, adding or removing a child changes a directory's times. */
  private Stat fetchDirectoryStat(Caller caller, Inode inode) throws IOException {
    ClientReply reply = fetchSnapshot(caller, inode, Requests::getChildChangeTime);
    return createStat(inode, DirectoryTimes.decode(reply));
  }
}
