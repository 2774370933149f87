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
import io.spatefs.protocol.ExtentMap;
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
    Caller caller = mount.beginChange(request);
    long startVersion = mount.inodes.getVersion();
    OpenFile file;
    try {
      file =
          mount.callOnLink(
              link,
              path ->
                  mount.contents.openForWrite(
                      caller
                          .addIdentity(Requests.create(path, mode & ~Stat.S_IFMT, false))
                          .setExpectedParentId(parentId)));
    } catch (OperationFailedException e) {
      // Another client created it after the lookup. ESTALE makes the kernel open that file.
      throw e.getStatus() == Status.ALREADY_EXISTS && !descriptor.isExclusive()
          ? new ErrnoException(Errno.ESTALE)
          : e;
    }
    Inode inode = mount.inodes.addLookup(link, file.getSnapshot(), startVersion);
    inode.addWriter(file);
    registerDescriptor(caller, inode, descriptor, WRITABLE_HANDLE);
    if (!request.replyCreate(mount.createStat(inode), descriptor)) {
      releaseDescriptor(inode, descriptor);
      mount.inodes.forgetLookups(inode.getId(), 1);
    }
  }

  @Callback(Member.OPEN)
  void openFile(Request request, long id, FileInfo descriptor) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    boolean writing = descriptor.isWritable() || descriptor.isTruncating();
    Caller caller = writing ? mount.beginChange(request) : mount.identifyCaller(request);
    if (descriptor.isReadable()) {
      requireReadable(caller, inode, descriptor);
    }
    if (writing) {
      mount.openForWrite(caller, inode, descriptor.isTruncating());
    } else {
      inode.openForRead(mount.contents);
    }
    registerDescriptor(caller, inode, descriptor, writing ? WRITABLE_HANDLE : READ_ONLY_HANDLE);
    if (!request.replyOpen(descriptor)) {
      releaseDescriptor(inode, descriptor);
    }
  }

  @Callback(Member.READ)
  void readFile(Request request, long id, long size, long offset, FileInfo descriptor)
      throws IOException {
    ByteBuffer buffer = request.allocateBuffer(size);
    callAsReader(id, file -> file.read(buffer, offset));
    request.replyBuffer(buffer);
  }

  @Callback(Member.WRITE)
  void writeFile(
      Request request, long id, MemorySegment bytes, long size, long offset, FileInfo descriptor)
      throws IOException {
    ByteBuffer source = bytes.reinterpret(size).asByteBuffer();
    requireValidSize(offset + size);
    boolean appending = descriptor.isAppending();
    mount.openFiles.editFile(
        mount.inodes.getInode(id),
        request.getThread(),
        appending && AppendBoundary.mayContinue(offset, size),
        appending ? file -> file.append(source) : file -> file.write(source, offset));
    request.replyWrite(size);
  }

  /** The kernel waits for this at every close, and does not wait for the release. */
  @Callback(Member.FLUSH)
  void flushFile(Request request, long id, FileInfo descriptor) throws IOException {
    if (descriptor.getHandle() == WRITABLE_HANDLE) {
      mount.inodes.getInode(id).publishWrites(request.getThread().id());
    }
    request.replySuccess();
  }

  @Callback(Member.FSYNC)
  void syncFile(Request request, long id, int unusedDataOnly, FileInfo descriptor)
      throws IOException {
    mount.inodes.getInode(id).publishWrites(request.getThread().id());
    request.replySuccess();
  }

  @Callback(Member.RELEASE)
  void releaseFile(Request request, long id, FileInfo descriptor) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    // The kernel limits the releases in flight, and readahead waits behind them.
    request.replySuccess();
    releaseDescriptor(inode, descriptor);
  }

  static void requireValidSize(long size) throws ErrnoException {
    if (size < 0 || size > ExtentMap.MAX_FILE_SIZE) {
      throw new ErrnoException(Errno.EFBIG);
    }
  }

  private interface FileQuery {
    long runOn(OpenFile file) throws IOException;
  }

  /** Fetches the extents again if the last commit was that of a user who may only write. */
  private long callAsReader(long id, FileQuery query) throws IOException {
    Inode inode = mount.inodes.getInode(id);
    try {
      return query.runOn(inode.getFile());
    } catch (OperationFailedException e) {
      Caller reader = mount.openFiles.findReader(inode);
      if (e.getStatus() != Status.PERMISSION_DENIED || reader == null) {
        throw e;
      }
      synchronized (inode) {
        mount.refreshSnapshot(reader, inode);
        return query.runOn(inode.getFile());
      }
    }
  }

  private void registerDescriptor(Caller caller, Inode inode, FileInfo descriptor, long handle) {
    descriptor.setHandle(handle);
    mount.openFiles.addDescriptor(inode, descriptor.isReadable() ? caller : null);
    mount.inodes.retainInode(inode);
  }

  private void releaseDescriptor(Inode inode, FileInfo descriptor) throws IOException {
    try {
      mount.openFiles.releaseDescriptor(inode, descriptor.getHandle() == WRITABLE_HANDLE);
    } finally {
      mount.inodes.forgetLookups(inode.getId(), 1);
    }
  }

  private void requireReadable(Caller caller, Inode inode, FileInfo descriptor) throws IOException {
    // Without caching, the lookup of this system call has just fetched the extents.
    if (mount.kernelCaching || !inode.getSnapshot().reply().getReadable()) {
      inode.updateSnapshot(
          FileSnapshot.decode(mount.executeOnInode(caller, inode, Requests::openForRead)));
    }
    FileSnapshot snapshot = inode.getSnapshot();
    caller.requireAccess(
        snapshot.attributes(), Stat.R_OK | (descriptor.isExecuting() ? Stat.X_OK : 0));
    if (!snapshot.hasContents() && !descriptor.isTruncating()) {
      throw new ErrnoException(Errno.ENODATA);
    }
  }
}
