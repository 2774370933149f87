package io.spatefs.fuse;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.DeleteRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.Function;

/** The requests that look up, add, remove and move names. */
final class NamespaceCallbacks {
  private static final int RENAME_NOREPLACE = 1;
  private static final int PATH_MAX = 4096;

  private final MountState mount;

  NamespaceCallbacks(MountState mount) {
    this.mount = mount;
  }

  @Callback(Member.LOOKUP)
  void lookUpName(Request request, long parentId, String name) throws IOException {
    mount.metadata.replyLookup(request, mount.createLink(parentId, name));
  }

  @Callback(Member.FORGET)
  void forgetInode(Request request, long id, long lookupCount) {
    mount.inodes.forgetLookups(id, lookupCount);
    request.replyNone();
  }

  /** {@code items} has pairs of an id and a lookup count. */
  @Callback(Member.FORGET_MULTI)
  void forgetInodes(Request request, long count, MemorySegment items) {
    long[] fields = items.reinterpret(2 * count * Long.BYTES).toArray(ValueLayout.JAVA_LONG);
    for (int index = 0; index < fields.length; index += 2) {
      mount.inodes.forgetLookups(fields[index], fields[index + 1]);
    }
    request.replyNone();
  }

  @Callback(Member.MKNOD)
  void createNode(Request request, long parentId, String name, int mode, long device)
      throws IOException {
    EntryType type = Stat.getEntryType(mode);
    long number = EntryTypes.isDevice(type) ? device : 0;
    createEntry(
        request,
        parentId,
        name,
        // bind(2) returns ESTALE to its caller.
        /* restartable= */ type != EntryType.SOCKET,
        path -> Requests.createSpecialFile(path, type, mode & ~Stat.S_IFMT, number));
  }

  @Callback(Member.MKDIR)
  void createDirectory(Request request, long parentId, String name, int mode) throws IOException {
    createEntry(
        request,
        parentId,
        name,
        /* restartable= */ true,
        path -> Requests.mkdir(path, mode & ~Stat.S_IFMT));
  }

  @Callback(Member.SYMLINK)
  void createSymlink(Request request, String target, long parentId, String name)
      throws IOException {
    createEntry(
        request,
        parentId,
        name,
        /* restartable= */ true,
        path -> Requests.createSymlink(path, target, mount.symlinks.mountPoints().get()));
  }

  @Callback(Member.READLINK)
  void readSymlink(Request request, long id) throws ErrnoException {
    byte[] target = mount.symlinks.translateTarget(mount.inodes.getInode(id).getAttributes());
    if (target.length >= PATH_MAX) {
      throw new ErrnoException(Errno.ENAMETOOLONG);
    }
    request.replyBuffer(request.allocateBuffer(target.length).put(target));
  }

  @Callback(Member.LINK)
  void createHardLink(Request request, long id, long parentId, String name) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    InodeTable.Link link = mount.createLink(parentId, name);
    Caller caller = mount.beginChange(request);
    // The first link rewrites the entry of the existing name.
    InodeTable.Link source =
        inode.getAttributes().getLinkCount() == 0 ? mount.inodes.findLink(inode) : null;
    List<InodeTable.Link> names = source == null ? List.of(link) : List.of(source, link);
    try (var _ = mount.kernelCache.beginNameChange(request, /* restartable= */ true, names)) {
      mount.replyEntry(request, caller, link, () -> executeLink(caller, inode, link));
    } catch (OperationFailedException e) {
      throw e.getStatus() == Status.IS_DIRECTORY ? new ErrnoException(Errno.EPERM) : e;
    }
  }

  @Callback(Member.UNLINK)
  void removeFile(Request request, long parentId, String name) throws IOException {
    removeEntry(request, mount.createLink(parentId, name), false);
  }

  @Callback(Member.RMDIR)
  void removeDirectory(Request request, long parentId, String name) throws IOException {
    removeEntry(request, mount.createLink(parentId, name), true);
  }

  @Callback(Member.RENAME)
  void renameEntry(
      Request request, long parentId, String name, long newParentId, String newName, int flags)
      throws IOException {
    if ((flags & ~RENAME_NOREPLACE) != 0) {
      throw new ErrnoException(Errno.EINVAL);
    }
    InodeTable.Link source = mount.createLink(parentId, name);
    InodeTable.Link destination = mount.createLink(newParentId, newName);
    Caller caller = mount.beginChange(request);
    if (parentId != newParentId) {
      mount.renameCount.incrementAndGet();
    }
    try (var _ = beginUnlinking(request, caller, List.of(source, destination))) {
      // A replaced inode learns of its deletion when it is next used, as after another mount's.
      mount.inodes.recordRename(
          FileSnapshot.decode(executeRename(caller, source, destination, flags == 0)), destination);
      request.replySuccess();
    } finally {
      if (parentId != newParentId) {
        mount.renameCount.decrementAndGet();
      }
    }
  }

  private ClientReply executeRename(
      Caller caller, InodeTable.Link source, InodeTable.Link destination, boolean replace)
      throws IOException {
    return mount.locator.callWithPaths(
        caller,
        List.of(source.parent(), destination.parent()),
        InodeLocator.STALE_PARENT,
        paths -> {
          ClientRequest.Builder rename =
              Requests.rename(
                      paths.get(0).resolve(source.name()),
                      paths.get(1).resolve(destination.name()),
                      replace)
                  .setExpectedParentId(source.parent().getId());
          rename.getRenameBuilder().setExpectedDestinationParentId(destination.parent().getId());
          rename.setWithHandle(true);
          mount.addHandle(rename, source.parent());
          mount.addHandle(rename, destination.parent());
          return mount.executeRequest(caller.addIdentity(rename));
        });
  }

  /** Begins a change of existing names, for which the kernel has locked their inodes too. */
  private KernelCache.Change beginUnlinking(
      Request request, Caller caller, List<InodeTable.Link> links) throws ErrnoException {
    List<Long> ids =
        links.stream().flatMap(link -> mount.metadata.findCachedId(caller, link).stream()).toList();
    KernelCache.Change names =
        mount.kernelCache.beginNameChange(request, /* restartable= */ true, links);
    KernelCache.Change inodes = mount.kernelCache.beginInodeChange(request, ids);
    return () -> {
      inodes.close();
      names.close();
    };
  }

  /** The kernel has checked the type, but another client may have replaced the entry since. */
  private void removeEntry(Request request, InodeTable.Link link, boolean directory)
      throws IOException {
    Caller caller = mount.beginRemoval(request, link);
    try (var _ = beginUnlinking(request, caller, List.of(link))) {
      FileSnapshot removed =
          mount.executeOnLink(
              caller,
              link,
              path ->
                  Requests.delete(path, false)
                      .setDelete(DeleteRequest.newBuilder().setExpectDirectory(directory)));
      mount.inodes.recordRemoval(removed.attributes());
    }
    request.replySuccess();
  }

  private FileSnapshot executeLink(Caller caller, Inode inode, InodeTable.Link link)
      throws IOException {
    ClientReply reply =
        mount.locator.callWithPaths(
            caller,
            List.of(inode, link.parent()),
            InodeLocator.STALE_ENTRY,
            paths -> {
              ClientRequest.Builder request =
                  Requests.link(paths.get(0), paths.get(1).resolve(link.name()));
              request.getLinkBuilder().setExpectedDestinationParentId(link.parent().getId());
              mount.addHandle(request, inode).setExpectedId(inode.getId()).setWithHandle(true);
              mount.addHandle(request, link.parent());
              return mount.executeRequest(caller.addIdentity(request));
            });
    // The reply has no extents.
    return new FileSnapshot(
        FileSnapshot.decode(reply).attributes(), inode.getSnapshot().reply(), reply.getHandle());
  }

  private void createEntry(
      Request request,
      long parentId,
      String name,
      boolean restartable,
      Function<SpatePath, ClientRequest.Builder> operation)
      throws IOException {
    Caller caller = mount.beginChange(request);
    InodeTable.Link link = mount.createLink(parentId, name);
    try (var _ = mount.kernelCache.beginNameChange(request, restartable, List.of(link))) {
      mount.replyEntry(request, caller, link, operation);
    }
  }
}
