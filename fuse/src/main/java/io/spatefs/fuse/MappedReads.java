package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.CallArguments;
import io.spatefs.fuse.libfuse.CallArguments.Buffer;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.ProcessHandles;
import io.spatefs.fuse.libfuse.ProcessHandles.SharedMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * Writes the bytes of a direct read to the file whose shared mapping is its destination. The kernel
 * pins those pages before it sends the READ, and may drop them from the file before the reply fills
 * them. See journal/bug-read-into-mapping-loses-pages.md.
 */
record MappedReads(MountState mount, ProcessHandles processes) {
  /** {@code bytes} are the reply to a direct READ of the file {@code id} at {@code offset}. */
  void storeReply(CallingThread thread, long id, long offset, ByteBuffer bytes) throws IOException {
    if (!bytes.hasRemaining() || !mount.mappedWrites.hasMappableFiles()) {
      return;
    }
    CallArguments call =
        CallArguments.read(thread).filter(known -> known.isReadOf(id)).orElse(null);
    List<SharedMapping> mappings = call == null ? List.of() : processes.listSharedMappings(thread);
    if (call == null || mappings.isEmpty()) {
      return;
    }
    OptionalLong callOffset = call.findReadOffset();
    if (callOffset.isEmpty() || callOffset.getAsLong() > offset) {
      return;
    }
    int index = 0;
    for (Buffer buffer : call.sliceBuffers(offset - callOffset.getAsLong(), bytes.limit())) {
      for (SharedMapping mapping : mappings) {
        long start = Math.max(buffer.address(), mapping.startAddress());
        long end = Math.min(buffer.address() + buffer.length(), mapping.endAddress());
        if (start < end) {
          storeBytes(
              thread,
              mount.inodes.getInode(mapping.id()),
              mapping.fileOffset() + start - mapping.startAddress(),
              bytes.slice(index + (int) (start - buffer.address()), (int) (end - start)));
        }
      }
      index += (int) buffer.length();
    }
  }

  private void storeBytes(CallingThread thread, Inode inode, long offset, ByteBuffer bytes)
      throws IOException {
    Descriptor mapper =
        inode.listDescriptors().stream().filter(Descriptor::isMappable).findAny().orElseThrow();
    long end = offset + bytes.limit();
    // Earlier stores to the range must not be written back later.
    mount.pageCache.invalidateRange(inode, offset, end);
    Inode.FileEdit edit =
        // A store past the end does not extend the file.
        file ->
            file.write(bytes.limit(Math.clamp(file.getSize() - offset, 0, bytes.limit())), offset);
    inode.appendGate.runBetweenAppends(
        thread.id(), () -> mount.openFiles.editFile(mapper, thread, edit));
    mount.pageCache.invalidateRange(inode, offset, end);
  }
}
