package io.spatefs.s3;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** The ranges that readers have fetched ahead, within one bound. Thread-safe. */
final class BlockCache {
  static final BlockCache PROCESS_CACHE =
      new BlockCache(Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8));

  /** After this time the memory of an unused block may go to another one. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final long maxBytes;

  /** The least recently used comes first. */
  private final Map<Key, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);

  private long reservedBytes;

  private record Key(Object owner, long index) {}

  private static final class Block {
    final FutureTask<byte[]> task;
    final int length;
    long usedNanos = System.nanoTime();

    Block(FutureTask<byte[]> task, int length) {
      this.task = task;
      this.length = length;
    }
  }

  BlockCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable FutureTask<byte[]> findBlock(Object owner, long index) {
    Block block = blocks.get(new Key(owner, index));
    if (block == null) {
      return null;
    }
    block.usedNanos = System.nanoTime();
    return block.task;
  }

  /** Returns the task that the caller must run, or null if the block exists or has no room. */
  synchronized @Nullable FutureTask<byte[]> addBlock(
      Object owner, long index, int length, Callable<byte[]> loader) {
    if (findBlock(owner, index) != null) {
      return null;
    }
    for (Iterator<Block> eldest = blocks.values().iterator(); reservedBytes + length > maxBytes; ) {
      Block block = eldest.hasNext() ? eldest.next() : null;
      if (block == null
          || !block.task.isDone()
          || System.nanoTime() - block.usedNanos < IDLE_TIMEOUT.toNanos()) {
        return null;
      }
      eldest.remove();
      reservedBytes -= block.length;
    }
    FutureTask<byte[]> task = new FutureTask<>(loader);
    blocks.put(new Key(owner, index), new Block(task, length));
    reservedBytes += length;
    return task;
  }

  synchronized void removeBlock(Object owner, long index) {
    Block block = blocks.remove(new Key(owner, index));
    reservedBytes -= block == null ? 0 : block.length;
  }

  synchronized void removeBlocks(Object owner) {
    blocks.keySet().stream()
        .filter(key -> key.owner == owner)
        .toList()
        .forEach(key -> removeBlock(owner, key.index));
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }
}
