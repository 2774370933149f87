package io.spatefs.fuse.io;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.spatefs.fuse.file.MappedWrites;
import io.spatefs.fuse.file.OpenFiles;
import io.spatefs.fuse.inode.AppendGate;
import io.spatefs.fuse.inode.BufferedWrites;
import io.spatefs.fuse.inode.Descriptor;
import io.spatefs.fuse.inode.Inode;
import io.spatefs.fuse.inode.SynchronousAppend;
import io.spatefs.fuse.inode.WriteBuffer;
import io.spatefs.fuse.kernel.Kernel;
import io.spatefs.fuse.kernel.TrackedReply;
import io.spatefs.fuse.libfuse.CallArguments;
import io.spatefs.fuse.libfuse.Callback;
import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.FileInfo;
import io.spatefs.fuse.libfuse.Request;
import io.spatefs.fuse.page.MappableFiles;
import io.spatefs.fuse.page.PageCache;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/** The WRITE request: an append, a write at an offset, or the writeback of a mapping. */
public record WriteCallbacks(
    Kernel kernel,
    MappableFiles mappableFiles,
    PageCache pageCache,
    OpenFiles openFiles,
    MappedWrites mappedWrites) {

  @Callback(Member.WRITE)
  void writeFile(
      Request request, long id, MemorySegment bytes, long size, long offset, FileInfo descriptor)
      throws IOException {
    ByteBuffer source = bytes.reinterpret(size).asByteBuffer();
    Descriptor writer = openFiles.getDescriptor(descriptor);
    if (descriptor.isWriteback()) {
      FileCallbacks.requireValidSize(offset + size);
      mappedWrites.writePages(writer, source, offset);
      request.replyWrite(size);
      return;
    }
    writer.inode.writes.privilegeChecker = null;
    if (!descriptor.isDirectRequest()) {
      writer.inode.cacheState.mayHavePages = true;
    }
    boolean followsPart =
        descriptor.isSynchronous()
            && descriptor.isDirectRequest()
            && writer.inode.writes.hasSynchronousWrites(request.getThread());
    boolean counted = false;
    try {
      applyWrite(request.getThread(), writer, source, offset, descriptor);
      writer.inode.cacheState.writeReplyCount.incrementAndGet();
      counted = request.replyWrite(size);
    } finally {
      if (!counted) {
        // The kernel's size omits the bytes of a failed or killed call.
        synchronized (writer.inode) {
          writer.inode.cacheState.size.lowerSize(0);
        }
        writer.inode.writes.synchronousAppend = null;
        if (followsPart) {
          // In place of the error, the kernel returns the count of the earlier requests.
          OpenFiles.publishEarlierParts(writer);
        }
      }
    }
  }

  private void applyWrite(
      CallingThread thread, Descriptor writer, ByteBuffer source, long offset, FileInfo descriptor)
      throws IOException {
    FileCallbacks.requireValidSize(offset + source.limit());
    boolean mayAppend;
    synchronized (writer.inode) {
      mayAppend = writer.inode.cacheState.size.mayAppendAt(offset);
    }
    // The request omits RWF_APPEND and RWF_NOAPPEND.
    Optional<CallArguments> call =
        mayAppend || descriptor.isAppending()
            ? CallArguments.read(thread)
                // A cached write may hold a page for which the caller's memory is locked.
                .map(known -> descriptor.isDirectRequest() ? known.resolveSubmission() : known)
                .filter(known -> known.isWriteOf(writer.inode.getId(), descriptor.isSynchronous()))
            : Optional.empty();
    if (call.isEmpty() && descriptor.isAppending() && !mayAppend) {
      // It has RWF_NOAPPEND. A write at the offset would lose data if the bound erred.
      throw new ErrnoException(Errno.EOPNOTSUPP);
    }
    if (call.map(known -> known.isAppend(descriptor.isAppending()))
        .orElse(descriptor.isAppending())) {
      writer.appending = true;
      appendBytes(thread, writer, source, offset, descriptor, call);
    } else {
      writeBytes(thread, writer, source, offset, descriptor);
    }
  }

  private void writeBytes(
      CallingThread thread, Descriptor writer, ByteBuffer source, long offset, FileInfo descriptor)
      throws IOException {
    Inode inode = writer.inode;
    Range<Long> range = Range.closedOpen(offset, offset + source.limit());
    RangeSet<Long> missed = TreeRangeSet.create();
    WriteBuffer.FileEdit edit = file -> file.write(source, offset);
    synchronized (inode) {
      if (descriptor.isSynchronous()) {
        openFiles.publishEdit(writer, thread, edit);
      } else {
        inode.writes.runAsynchronousEdit(
            isContended(thread, descriptor), () -> openFiles.editFile(writer, thread, edit));
      }
      inode.cacheState.size.raiseSize(range.upperEndpoint());
      mappableFiles.recordWrite(inode, offset, range.upperEndpoint() - offset);
      // A direct write reaches no page, not even one that its own thread has read.
      missed.addAll(
          inode.cacheState.bufferedWrites.recordWrite(
              range,
              descriptor.isDirectRequest() ? BufferedWrites.UNKNOWN_THREAD_ID : thread.id()));
      if (!descriptor.isDirectRequest()) {
        // The copy of a missed page keeps the old bytes, so that they do not count as a store.
        for (Range<Long> part : missed.complement().subRangeSet(range).asRanges()) {
          long start = part.lowerEndpoint();
          ByteBuffer cached =
              source.slice((int) (start - offset), (int) (part.upperEndpoint() - start));
          mappableFiles.updateCopies(inode, copies -> copies.recordBytes(cached, start));
        }
      }
    }
    if (!missed.isEmpty()) {
      pageCache.dropWrittenPages(
          inode, missed.span().lowerEndpoint(), missed.span().upperEndpoint());
      if (descriptor.isDirectRequest()) {
        // The reader of a padded page must sample the size before this write raises it.
        Optional.ofNullable(inode.cacheState.paddedPageReply).ifPresent(TrackedReply::awaitApplied);
      }
    }
  }

  /** The {@code offset} of an append is the kernel's size. */
  private void appendBytes(
      CallingThread thread,
      Descriptor writer,
      ByteBuffer source,
      long offset,
      FileInfo descriptor,
      Optional<CallArguments> call)
      throws IOException {
    Inode inode = writer.inode;
    if (!descriptor.isDirectRequest()) {
      mappedWrites.recordCachedAppend(writer, thread, offset, source);
    }
    SynchronousAppend append =
        call.filter(_ -> descriptor.isSynchronous())
            .map(
                arguments ->
                    SynchronousAppend.identifyCall(
                        arguments, offset, inode.writes.synchronousAppend))
            .orElse(null);
    boolean wholeCall =
        descriptor.isDirectRequest()
            && !descriptor.isSynchronous()
            && call.filter(arguments -> arguments.hasLength(source.limit())).isPresent();

    AppendGate.Part part =
        new AppendGate.Part(
            thread,
            offset,
            source.limit(),
            descriptor.isDirectRequest(),
            descriptor.isSynchronous(),
            wholeCall || (append != null && append.endsAt(offset + source.limit())),
            kernel.getBehavior().maxPageCount(),
            inode.createBarrier(kernel));
    // Without the call's arguments, any request of a direct append may be its last.
    boolean lastPart = append == null || !append.continuesAfter(part);
    inode.writes.synchronousAppend = part.direct() && lastPart ? null : append;
    WriteBuffer.FileEdit edit =
        file -> {
          file.append(source);
          inode.cacheState.size.recordAppend(
              offset + part.length(), inode.findOpener(other -> other.resettingSize).isPresent());
        };

    AtomicBoolean joined = new AtomicBoolean();
    inode.writes.appendGate.runAppend(
        part,
        prepareInvalidator(inode, part),
        continuation -> {
          AppendGate.Action editor =
              () -> openFiles.appendBytes(writer, thread, continuation, edit);
          if (descriptor.isSynchronous() && part.direct()) {
            joined.set(inode.writes.publishPart(thread, continuation, lastPart, editor));
          } else if (descriptor.isSynchronous() && thread.id() != 0) {
            // The kernel sends an FSYNC from this thread after the last part.
            inode.writes.runSynchronousEdit(thread, continuation, editor);
          } else {
            // A publication between the requests of a call would split it.
            inode.writes.runAsynchronousEdit(wholeCall && isContended(thread, descriptor), editor);
          }
        });
    if (descriptor.isSynchronous() && part.direct() && lastPart) {
      openFiles.completeAppend(writer, thread, joined.get());
    }
  }

  /** A cached write holds pages, and its bytes are visible before it returns. */
  private boolean isContended(CallingThread thread, FileInfo descriptor) {
    return descriptor.isDirectRequest() && openFiles.runningChanges.isContended(thread.uid());
  }

  /** A buffered append is cached at the kernel's size, which may not become its offset. */
  private LongConsumer prepareInvalidator(Inode inode, AppendGate.Part part) {
    if (part.direct()) {
      return start -> {
        kernel.invalidatePages(inode.getId(), start);
        Optional.ofNullable(inode.cacheState.paddedPageReply).ifPresent(TrackedReply::awaitApplied);
      };
    }
    long cachedOffset;
    synchronized (inode) {
      cachedOffset = inode.cacheState.bufferedWrites.recordAppend(part.offset(), part.length());
    }
    if (cachedOffset >= 0) {
      inode.writes.appendGate.recordPadding(cachedOffset);
    }
    long end = Math.max(cachedOffset + 1, BufferedWrites.roundDown(part.offset() + part.length()));
    return start -> pageCache.dropWrittenPages(inode, start, Math.max(end, start + 1));
  }
}
