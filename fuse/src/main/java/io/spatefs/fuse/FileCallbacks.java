package io.spatefs.fuse;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.client.content.OpenFile;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.FileInfo;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.libfuse.Stat;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** The requests on open files. A descriptor's handle says whether it is writable. */
final class FileCallbacks {
  private static final long READ_ONLY_HANDLE = 0;
  private static final long WRITABLE_HANDLE = 1;

  private final MountState mount;

  FileCallbacks(MountState mount) {
    this.mount = mount;
  }

  @Callback(Member.CREATE)
  void createFile(Request request, long parentId, String name, int mode, FileInfo descriptor)
      throws IOException {
    InodeTable.Link link = mount.createLink(parentId, name);
    long startVersion = mount.inodes.getVersion();
    OpenFile file;
    try {
      file =
          mount.callOnLink(
              link,
              path ->
                  mount.contents.openForWrite(
                      Requests.create(path, mode & ~Stat.S_IFMT, false)
                          .setExpectedParentId(parentId)));
    } catch (OperationFailedException e) {
      // Another client created it after the lookup. ESTALE makes the kernel open that file.
      throw e.getStatus() == Status.ALREADY_EXISTS && !descriptor.isExclusive()
          ? new ErrnoException(Errno.ESTALE)
          : e;
    }
    Inode inode = mount.inodes.addLookup(link, file.getSnapshot(), startVersion);
    inode.addWriter(file);
    descriptor.setHandle(WRITABLE_HANDLE);
    mount.inodes.retainInode(inode);
    request.replyCreate(mount.createStat(inode.getAttributes()), descriptor);
  }

  @Callback(Member.OPEN)
  void openFile(Request request, long id, FileInfo descriptor) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    if (descriptor.isReadable()) {
      requireReadable(inode, descriptor.isTruncating());
    }
    if (descriptor.isWritable() || descriptor.isTruncating()) {
      mount.openForWrite(inode, descriptor.isTruncating());
      descriptor.setHandle(WRITABLE_HANDLE);
    } else {
      inode.openForRead(mount.contents);
      descriptor.setHandle(READ_ONLY_HANDLE);
    }
    mount.inodes.retainInode(inode);
    request.replyOpen(descriptor);
  }

  @Callback(Member.READ)
  void readFile(Request request, long id, long size, long offset, FileInfo descriptor)
      throws IOException {
    ByteBuffer buffer = request.allocateBuffer(size);
    mount.inodes.getInode(id).getFile().read(buffer, offset);
    request.replyBuffer(buffer);
  }

  @Callback(Member.WRITE)
  void writeFile(
      Request request, long id, MemorySegment bytes, long size, long offset, FileInfo descriptor)
      throws IOException {
    OpenFile file = mount.inodes.getInode(id).getFile();
    ByteBuffer source = bytes.reinterpret(size).asByteBuffer();
    if (descriptor.isAppending()) {
      file.append(source);
    } else {
      file.write(source, offset);
    }
    request.replyWrite(size);
  }

  /** The kernel waits for this at every close, and does not wait for the release. */
  @Callback(Member.FLUSH)
  void flushFile(Request request, long id, FileInfo descriptor) throws IOException {
    if (descriptor.getHandle() == WRITABLE_HANDLE) {
      mount.inodes.getInode(id).publishWrites();
    }
    request.replySuccess();
  }

  @Callback(Member.FSYNC)
  void syncFile(Request request, long id, int unusedDataOnly, FileInfo descriptor)
      throws IOException {
    mount.inodes.getInode(id).publishWrites();
    request.replySuccess();
  }

  @Callback(Member.RELEASE)
  void releaseFile(Request request, long id, FileInfo descriptor) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    mount.inodes.forgetLookups(id, 1);
    inode.releaseDescriptor(descriptor.getHandle() == WRITABLE_HANDLE);
    request.replySuccess();
  }

  private void requireReadable(Inode inode, boolean truncating) throws IOException {
    // Without caching, the lookup of this system call has just fetched the extents.
    if (mount.kernelCaching) {
      inode.updateSnapshot(FileSnapshot.decode(mount.executeOnInode(inode, Requests::openForRead)));
    }
    FileSnapshot snapshot = inode.getSnapshot();
    if (!snapshot.reply().getReadable()) {
      throw new ErrnoException(Errno.EACCES);
    }
    if (!snapshot.hasContents() && !truncating) {
      throw new ErrnoException(Errno.ENODATA);
    }
  }
}
