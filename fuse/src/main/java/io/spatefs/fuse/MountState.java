package io.spatefs.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.AccountDatabase;
import io.spatefs.fuse.libfuse.CacheTimeouts;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** What the callbacks of one mount share. */
final class MountState {
  final FileContents contents;
  final SpateClient client;
  final InodeTable inodes;
  final IdentityMap users;
  final IdentityMap groups;
  final boolean kernelCaching;
  final boolean directoryCaching;

  interface InodeOperation<T> {
    T execute(SpatePath path) throws IOException;
  }

  MountState(FileContents contents, CacheTimeouts timeouts) throws IOException {
    this.contents = contents;
    kernelCaching = !timeouts.allEntries().isZero();
    directoryCaching = !timeouts.directoryNames().isZero();
    client = contents.getClient();
    inodes =
        new InodeTable(FileSnapshot.decode(client.execute(Requests.openForRead(SpatePath.ROOT))));
    Principal principal = client.getPrincipal();
    UnixSystem process = new UnixSystem();
    users = new IdentityMap(AccountDatabase.USERS, principal.user(), process.getUid());
    groups =
        new IdentityMap(
            AccountDatabase.GROUPS,
            principal.groups().stream().findFirst().orElse(principal.user()),
            process.getGid());
  }

  InodeTable.Link createLink(long parentId, String name) throws ErrnoException {
    if (name.getBytes(UTF_8).length > SpatePath.MAX_NAME_BYTES) {
      throw new ErrnoException(Errno.ENAMETOOLONG);
    }
    return new InodeTable.Link(inodes.getInode(parentId), name);
  }

  /** Runs a request on a name, which fails if the parent's path now leads to another directory. */
  FileSnapshot executeOnLink(
      InodeTable.Link link, Function<SpatePath, ClientRequest.Builder> request) throws IOException {
    return callOnLink(
        link,
        path ->
            FileSnapshot.decode(
                client.execute(request.apply(path).setExpectedParentId(link.parent().getId()))));
  }

  <T> T callOnLink(InodeTable.Link link, InodeOperation<T> operation) throws IOException {
    return inodes.callWithPaths(
        List.of(link.parent()), paths -> operation.execute(paths.getFirst().resolve(link.name())));
  }

  /** Runs a request on exactly {@code inode}. */
  ClientReply executeOnInode(Inode inode, Function<SpatePath, ClientRequest.Builder> request)
      throws IOException {
    return callOnInode(
        inode, path -> client.execute(request.apply(path).setExpectedId(inode.getId())));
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

  void openForWrite(Inode inode, boolean truncate) throws IOException {
    callOnInode(
        inode,
        path -> {
          inode.openForWrite(contents, Requests.openForWrite(path, truncate));
          return inode;
        });
  }

  /** Fetches the inode's attributes. One that has left its path keeps the last ones, for fstat. */
  Stat fetchStat(Inode inode) throws IOException {
    try {
      if (isDirectory(inode)) {
        return fetchDirectoryStat(inode);
      }
      inode.updateSnapshot(FileSnapshot.decode(executeOnInode(inode, Requests::openForRead)));
      return createStat(inode.getAttributes());
    } catch (ErrnoException e) {
      // The kernel may have reached this directory through a stale cached name.
      if (directoryCaching && isDirectory(inode) && !inode.isUnlinked()) {
        throw e;
      }
      return createStat(inode.getAttributes());
    }
  }

  /** Counts a lookup of {@code snapshot}, and returns the attributes for the reply. */
  Stat registerEntry(InodeTable.Link link, FileSnapshot snapshot, long startVersion)
      throws IOException {
    Inode inode = inodes.addLookup(link, snapshot, startVersion);
    inode.updateSnapshot(snapshot);
    // Without caching, stat always sends a separate request for the attributes.
    return kernelCaching && isDirectory(inode)
        ? fetchDirectoryStat(inode)
        : createStat(inode.getAttributes());
  }

  Stat createStat(Attributes attributes) {
    return new Stat(
        attributes.getId(),
        getTypeBits(attributes) | attributes.getMode(),
        users.getId(attributes.getOwner()),
        groups.getId(attributes.getGroup()),
        attributes.getSize(),
        attributes.getMtimeMicros(),
        attributes.getCtimeMicros());
  }

  static int getTypeBits(Attributes attributes) {
    return switch (attributes.getType()) {
      case DIRECTORY -> Stat.S_IFDIR;
      case SYMLINK -> Stat.S_IFLNK;
      default -> Stat.S_IFREG;
    };
  }

  static boolean isDirectory(Inode inode) {
    return inode.getAttributes().getType() == EntryType.DIRECTORY;
  }

  /** In POSIX, adding or removing a child changes a directory's times. */
  private Stat fetchDirectoryStat(Inode inode) throws IOException {
    ClientReply reply = executeOnInode(inode, Requests::getChildChangeTime);
    inode.updateSnapshot(FileSnapshot.decode(reply));
    Attributes attributes = inode.getAttributes();
    long changeMicros = reply.getChildChangeMicros();
    return createStat(
        attributes.toBuilder()
            .setMtimeMicros(
                changeMicros > attributes.getMtimeSetMicros()
                    ? changeMicros
                    : attributes.getMtimeMicros())
            .setCtimeMicros(Math.max(changeMicros, attributes.getCtimeMicros()))
            .build());
  }
}
