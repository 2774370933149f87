package io.spatefs.fuse;

import static java.util.Objects.requireNonNull;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.FileInfo;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** The requests on open directories. Memory per directory is bounded by two pages. */
final class DirectoryCallbacks {
  private final MountState mount;
  private final Map<Long, Cursor> cursors = new ConcurrentHashMap<>();
  private final AtomicLong lastHandle = new AtomicLong();

  DirectoryCallbacks(MountState mount) {
    this.mount = mount;
  }

  @Callback(Member.OPENDIR)
  void openDirectory(Request request, long id, FileInfo descriptor) throws IOException {
    Inode directory = mount.inodes.getInode(id);
    Cursor cursor = new Cursor(directory);
    descriptor.setHandle(lastHandle.incrementAndGet());
    cursors.put(descriptor.getHandle(), cursor);
    request.replyOpen(descriptor);
  }

  /** An offset is an index in the listing. The kernel may ask again for part of the last reply. */
  @Callback(Member.READDIR)
  void readDirectory(Request request, long id, long size, long offset, FileInfo descriptor)
      throws IOException {
    Cursor cursor = requireNonNull(cursors.get(descriptor.getHandle()));
    if (offset < cursor.windowOffset || (offset == 0 && cursor.started)) {
      cursor = new Cursor(mount.inodes.getInode(id));
      cursors.put(descriptor.getHandle(), cursor);
    }
    request.replyBuffer(cursor.encodeEntries(request, size, offset));
  }

  @Callback(Member.RELEASEDIR)
  void releaseDirectory(Request request, long unusedId, FileInfo descriptor) {
    cursors.remove(descriptor.getHandle());
    request.replySuccess();
  }

  private final class Cursor {
    private final Inode directory;
    private final List<DirectoryEntry> window = new ArrayList<>();
    private ListingPage page;
    private volatile long windowOffset;
    private volatile boolean started;

    Cursor(Inode directory) throws IOException {
      this.directory = directory;
      Attributes attributes = directory.getAttributes();
      window.add(new DirectoryEntry(".", attributes));
      window.add(
          new DirectoryEntry(
              "..", attributes.toBuilder().setId(mount.inodes.getParentId(directory)).build()));
      page = fetchPage(path -> Requests.list(path, Requests.DEFAULT_PAGE_SIZE));
    }

    synchronized ByteBuffer encodeEntries(Request request, long size, long startOffset)
        throws IOException {
      started = true;
      while (startOffset >= windowOffset + window.size() && page.getHasMore()) {
        windowOffset += window.size();
        window.clear();
        page = fetchPage(path -> Requests.listAfter(path, Requests.DEFAULT_PAGE_SIZE, page));
      }
      ByteBuffer buffer = request.allocateBuffer(size);
      for (long offset = startOffset; offset < windowOffset + window.size(); offset++) {
        DirectoryEntry entry = window.get((int) (offset - windowOffset));
        if (!request.addDirectoryEntry(
            buffer,
            entry.name(),
            entry.attributes().getId(),
            MountState.getTypeBits(entry.attributes()),
            offset + 1)) {
          break;
        }
      }
      return buffer;
    }

    private ListingPage fetchPage(Function<SpatePath, ClientRequest.Builder> listRequest)
        throws IOException {
      ListingPage fetched =
          Messages.parse(
              ListingPage.parser(), mount.executeOnInode(directory, listRequest).getPage());
      for (int index = 0; index < fetched.getNamesCount(); index++) {
        window.add(DirectoryEntry.decode(fetched, index));
      }
      return fetched;
    }
  }
}
