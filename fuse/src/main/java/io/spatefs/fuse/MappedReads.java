package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.CallArguments;
import io.spatefs.fuse.libfuse.CallArguments.Buffer;
import io.spatefs.fuse.libfuse.CallerMemory;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.ProcessHandles;
import io.spatefs.fuse.libfuse.ProcessHandles.SharedMapping;
import io.spatefs.fuse.libfuse.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * Stores the bytes of a direct read in the shared mapping that is its destination. The kernel pins
 * those pages before it sends the READ, and may drop them from the file before the reply fills
 * them. See journal/bug-read-into-mapping-loses-pages.md.
 */
record MappedReads(MountState mount, ProcessHandles processes) {
  /** {@code bytes} are the reply to a direct READ of the file {@code id} at {@code offset}. */
  void storeReply(Request request, long id, long offset, ByteBuffer bytes) throws IOException {
    if (!bytes.hasRemaining() || !mount.mappedWrites.hasMappableFiles()) {
      return;
    }
    CallingThread thread = request.getThread();
    CallArguments call =
        CallArguments.read(thread)
            .map(CallArguments::resolveSubmission)
            .filter(known -> known.isReadOf(id))
            .orElse(null);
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
          CallerMemory.storeBytes(
              request,
              start,
              bytes.slice(index + (int) (start - buffer.address()), (int) (end - start)));
        }
      }
      index += (int) buffer.length();
    }
  }
}
