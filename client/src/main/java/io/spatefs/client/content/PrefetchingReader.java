package io.spatefs.client.content;

import io.spatefs.client.core.DaemonThreads;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Reads, verifies and decrypts a blob ahead of a sequential reader, on other threads. One core
 * would limit a stream to the speed of SHA-256 and AES. See journal/small-files.md.
 */
final class PrefetchingReader implements ExtentReader {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int MAX_WINDOW_COUNT = 8;

  /** A seek wastes the prefetched bytes, which are therefore at most a quarter of those read. */
  private static final int SEQUENTIAL_BYTES_PER_WINDOW = 4 * WINDOW_BYTES;

  /** Bounds the memory and the threads of all readers. Without a permit, a read is synchronous. */
  private static final Semaphore WINDOW_PERMITS = new Semaphore(64);

  private static final Executor THREADS = DaemonThreads.createCachedPool("spate-prefetch");

  private final Supplier<BlobReader> readerFactory;
  private final BlobReader reader;

  /** Adjacent ranges, of which the first contains {@code nextOffset}. */
  private final Deque<Window> windows = new ArrayDeque<>();

  private long nextOffset;
  private long sequentialBytes;

  private final class Window {
    final BlobReader windowReader = readerFactory.get();
    final byte[] bytes = new byte[WINDOW_BYTES];
    CompletableFuture<Boolean> loaded = CompletableFuture.completedFuture(false);
    long start;
    long end;

    boolean tryLoad(Extent extent) {
      try {
        windowReader.readFully(extent, start, ByteBuffer.wrap(bytes, 0, (int) (end - start)));
        return true;
      } catch (IOException e) {
        // A synchronous read reports the error if it concerns the requested bytes.
        return false;
      }
    }
  }

  /** All readers of {@code readerFactory} share one open blob. */
  PrefetchingReader(Supplier<BlobReader> readerFactory) {
    this.readerFactory = readerFactory;
    reader = readerFactory.get();
  }

  @Override
  public boolean isPositionedAt(long blobOffset) {
    return blobOffset == nextOffset;
  }

  @Override
  public void readFully(Extent extent, long blobOffset, ByteBuffer destination) throws IOException {
    if (!isPositionedAt(blobOffset)) {
      discardWindows();
      nextOffset = blobOffset;
    }
    sequentialBytes += destination.remaining();
    copyFromWindows(extent, destination);
    int length = destination.remaining();
    if (length > 0) {
      reader.readFully(extent, nextOffset, destination);
      nextOffset += length;
    }
    while (windows.size()
            < Math.min(MAX_WINDOW_COUNT, sequentialBytes / SEQUENTIAL_BYTES_PER_WINDOW)
        && countUnfetchedBytes(extent) > 0
        && WINDOW_PERMITS.tryAcquire()) {
      startWindow(new Window(), extent);
    }
  }

  @Override
  public void close() throws IOException {
    discardWindows();
    reader.close();
  }

  private void copyFromWindows(Extent extent, ByteBuffer destination) {
    while (destination.hasRemaining() && !windows.isEmpty()) {
      Window window = windows.getFirst();
      if (!window.loaded.join()) {
        discardWindows();
        return;
      }
      int length = (int) Math.min(destination.remaining(), window.end - nextOffset);
      destination.put(window.bytes, (int) (nextOffset - window.start), length);
      nextOffset += length;
      if (nextOffset == window.end) {
        windows.removeFirst();
        if (countUnfetchedBytes(extent) > 0) {
          startWindow(window, extent);
        } else {
          WINDOW_PERMITS.release();
        }
      }
    }
  }

  private void startWindow(Window window, Extent extent) {
    window.start = getPrefetchedEnd();
    window.end = window.start + Math.min(WINDOW_BYTES, countUnfetchedBytes(extent));
    window.loaded = CompletableFuture.supplyAsync(() -> window.tryLoad(extent), THREADS);
    windows.addLast(window);
  }

  private long getPrefetchedEnd() {
    return windows.isEmpty() ? nextOffset : windows.getLast().end;
  }

  private long countUnfetchedBytes(Extent extent) {
    return extent.getBlobOffset() + extent.getLength() - getPrefetchedEnd();
  }

  private void discardWindows() {
    for (Window window : windows) {
      var unused = window.loaded.whenComplete((loaded, failure) -> WINDOW_PERMITS.release());
    }
    windows.clear();
    sequentialBytes = 0;
  }
}
