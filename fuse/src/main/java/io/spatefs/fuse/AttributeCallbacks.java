package io.spatefs.fuse;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.content.BlobStore;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.FileInfo;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;

/** The requests that read and change attributes. */
final class AttributeCallbacks {
  private static final int SET_MODE = 1;
  private static final int SET_UID = 1 << 1;
  private static final int SET_GID = 1 << 2;
  private static final int SET_SIZE = 1 << 3;
  private static final int SET_MTIME = 1 << 5;
  private static final int SET_MTIME_NOW = 1 << 8;

  private final MountState mount;

  AttributeCallbacks(MountState mount) {
    this.mount = mount;
  }

  @Callback(Member.GETATTR)
  void getAttributes(Request request, long id, FileInfo descriptor) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    // Only a read passes a descriptor. For stat, the mtime must not change again at close.
    if (!descriptor.isPresent()) {
      inode.publishWrites();
    }
    request.replyAttributes(mount.fetchStat(inode));
  }

  @Callback(Member.SETATTR)
  void setAttributes(Request request, long id, Stat values, int fields, FileInfo descriptor)
      throws IOException {
    Inode inode = mount.inodes.getInode(id);
    if ((fields & SET_SIZE) != 0) {
      truncateFile(inode, values.size(), descriptor);
    }
    // Publishing later would overwrite an explicit mtime.
    inode.publishWrites();
    ClientRequest changes = encodeChanges(values, fields);
    if (!changes.equals(ClientRequest.getDefaultInstance()) && !inode.isUnlinked()) {
      try {
        mount.executeOnInode(inode, path -> Requests.setAttributes(path).mergeFrom(changes));
      } catch (OperationFailedException e) {
        throw e.getStatus() == Status.PERMISSION_DENIED && !changes.getMtimeNow()
            ? new ErrnoException(Errno.EPERM)
            : e;
      }
    }
    request.replyAttributes(mount.fetchStat(inode));
  }

  @Callback(Member.ACCESS)
  void checkAccess(Request request, long id, int mask) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    if (mount.directoryCaching && MountState.isDirectory(inode)) {
      mount.fetchStat(inode);
    }
    Attributes attributes = inode.getAttributes();
    // Even a superuser executes only a file with an execute bit.
    boolean executable =
        attributes.getType() == EntryType.DIRECTORY || (attributes.getMode() & 0111) != 0;
    if (!mount.client.getPrincipal().hasAccess(attributes, mask)
        || ((mask & 1) != 0 && !executable)) {
      throw new ErrnoException(Errno.EACCES);
    }
    request.replySuccess();
  }

  @Callback(Member.STATFS)
  void getCapacity(Request request, long unusedId) throws IOException {
    BlobStore.Capacity capacity = mount.contents.getBlobStore().getCapacity();
    request.replyCapacity(capacity.totalBytes(), capacity.freeBytes(), SpatePath.MAX_NAME_BYTES);
  }

  private void truncateFile(Inode inode, long size, FileInfo descriptor) throws IOException {
    if (descriptor.isPresent()) {
      inode.getFile().truncate(size);
      return;
    }
    mount.openForWrite(inode, size == 0);
    try {
      inode.getFile().truncate(size);
    } finally {
      inode.releaseDescriptor(true);
    }
  }

  private ClientRequest encodeChanges(Stat values, int fields) {
    ClientRequest.Builder changes =
        ClientRequest.newBuilder().setMtimeNow((fields & SET_MTIME_NOW) != 0);
    if ((fields & SET_MODE) != 0) {
      changes.setMode(values.mode() & ~Stat.S_IFMT);
    }
    if ((fields & SET_UID) != 0) {
      changes.setOwner(mount.users.getName(values.uid()));
    }
    if ((fields & SET_GID) != 0) {
      changes.setGroup(mount.groups.getName(values.gid()));
    }
    if ((fields & SET_MTIME) != 0) {
      changes.setMtimeMicros(values.mtimeMicros());
    }
    return changes.build();
  }
}
