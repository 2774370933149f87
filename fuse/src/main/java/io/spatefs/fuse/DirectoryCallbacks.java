package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import io.spatefs.fuse.SiblingPrefetcher.Access;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.FileInfo;
import io.spatefs.fuse.libfuse.Request;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The requests on open directories. */
final class DirectoryCallbacks {
  private final MountState mount;
  private final Map<Long, OpenDirectory> directories = new ConcurrentHashMap<>();
  private final AtomicLong lastHandle = new AtomicLong();

  DirectoryCallbacks(MountState mount) {
    this.mount = mount;
  }

  @Callback(Member.OPENDIR)
  void openDirectory(Request request, long id, FileInfo descriptor) throws IOException {
    Caller caller = mount.identifyCaller(request);
    Inode inode = mount.inodes.getInode(id);
    inode.alias.recordUse(request.getThread().id());
    mount.prefetcher.prepareAccess(caller, mount.inodes.findLink(inode), Access.LIST_DIRECTORY);
    OpenDirectory directory = new OpenDirectory(mount, caller, inode);
    descriptor.setHandle(lastHandle.incrementAndGet());
    directories.put(descriptor.getHandle(), directory);
    if (!request.replyOpen(descriptor)) {
      directories.remove(descriptor.getHandle());
    }
  }

  @Callback(Member.READDIR)
  void readDirectory(Request request, long unusedId, long size, long offset, FileInfo descriptor)
      throws IOException {
    getDirectory(descriptor).replyListing(request, size, offset, /* withEntries= */ false);
  }

  @Callback(Member.READDIRPLUS)
  void readDirectoryWithEntries(
      Request request, long unusedId, long size, long offset, FileInfo descriptor)
      throws IOException {
    getDirectory(descriptor).replyListing(request, size, offset, /* withEntries= */ true);
  }

  @Callback(Member.RELEASEDIR)
  void releaseDirectory(Request request, long unusedId, FileInfo descriptor) throws IOException {
    requireNonNull(directories.remove(descriptor.getHandle())).close();
    request.replySuccess();
  }

  private OpenDirectory getDirectory(FileInfo descriptor) {
    return requireNonNull(directories.get(descriptor.getHandle()));
  }
}
