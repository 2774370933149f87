package io.spatefs.fuse;

import com.google.common.collect.Lists;
import io.spatefs.fuse.libfuse.FuseSession;
import io.spatefs.fuse.libfuse.ProcessHandles;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the {@link InodeTable}. By itself, the kernel forgets inodes only when the whole machine
 * is short of memory.
 */
record InodePruner(InodeTable inodes, FuseSession session, ProcessHandles processes) {
  private static final long INTERVAL_MILLIS = 100;
  private static final int BATCH_SIZE = 4_096;
  private static final int BYTES_PER_INODE = 1_024;

  /** The table gets an eighth of the heap at most. */
  private static final int MAX_INODE_COUNT =
      (int) Math.min(250_000, Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_INODE);

  void start() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("spate-pruner").factory())
            .scheduleWithFixedDelay(
                this::pruneInodes, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pruneInodes() {
    List<Inode> victims = inodes.selectVictims(MAX_INODE_COUNT);
    for (List<Inode> batch : Lists.partition(victims, BATCH_SIZE)) {
      if (!session.tryPruneInodes(batch.stream().mapToLong(Inode::getId).toArray())) {
        dropUnusedNames(victims);
        return;
      }
    }
  }

  /** The kernel does not check whether a dropped name or anything below it is in use. */
  private void dropUnusedNames(List<Inode> victims) {
    HeldNames held = HeldNames.scan(inodes, processes);
    for (Inode victim : victims) {
      InodeTable.Link link = inodes.findLink(victim);
      if (link != null && !held.contains(victim, link.name())) {
        session.dropName(link.parent().getId(), link.name());
      }
    }
  }
}
