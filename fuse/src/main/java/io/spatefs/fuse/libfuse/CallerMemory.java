package io.spatefs.fuse.libfuse;

import static io.spatefs.fuse.libfuse.FuseSession.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/**
 * The memory of a thread that waits for a request. An access takes the lock of the process's
 * mappings and may fault on this mount, so no cached READ and no writeback may make one.
 */
public final class CallerMemory {
  private static final int MAX_STORE_ATTEMPT_COUNT = 100;

  private CallerMemory() {}

  static ByteBuffer readBytes(CallingThread thread, long address, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length).order(ByteOrder.nativeOrder());
    try (FileChannel memory = FileChannel.open(thread.getProcFile("mem"))) {
      memory.read(bytes, address);
    } catch (IOException e) {
      // The caller was killed.
      bytes.clear();
    }
    return bytes.flip();
  }

  /**
   * Returns whether the kernel can read the byte at {@code validAddress} but not that at {@code
   * address}. /proc would ignore the protection of a page.
   */
  static boolean isInaccessible(CallingThread thread, long validAddress, long address) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment local = arena.allocateFrom(JAVA_LONG, arena.allocate(2).address(), 2);
      MemorySegment remote = arena.allocateFrom(JAVA_LONG, validAddress, 1, address, 1);
      return VectorIo.LIBC.processVmReadv(thread.id(), local, 1, remote, 2, 0) == 1;
    }
  }

  /** Stores {@code bytes} at {@code address}, as the caller of {@code request} would. */
  public static void storeBytes(Request request, long address, ByteBuffer bytes)
      throws IOException {
    try (FileChannel memory =
        FileChannel.open(request.getThread().getProcFile("mem"), READ, WRITE)) {
      // The channel keeps the address space of its open. After a reply, that may be another's.
      for (int index = 0; index < bytes.limit() && !request.isAnswered(); ) {
        int length = Math.min(bytes.limit() - index, getPageRemainder(address + index));
        storeInPage(memory, address + index, bytes.slice(index, length));
        index += length;
      }
    }
  }

  /** The page may be dropped between its pin and the copy, which the next access shows. */
  private static void storeInPage(FileChannel memory, long address, ByteBuffer bytes)
      throws IOException {
    ByteBuffer stored = ByteBuffer.allocate(bytes.limit());
    for (int count = 0; count < MAX_STORE_ATTEMPT_COUNT; count++) {
      memory.write(bytes.duplicate(), address);
      memory.read(stored.clear(), address);
      if (stored.flip().equals(bytes)) {
        return;
      }
    }
    throw new IOException(
        "the caller's page at address %#x did not keep any of %d stores"
            .formatted(address, MAX_STORE_ATTEMPT_COUNT));
  }

  static int getPageRemainder(long address) {
    return PAGE_BYTES - Math.floorMod(address, PAGE_BYTES);
  }
}
