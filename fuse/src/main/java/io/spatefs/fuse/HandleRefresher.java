package io.spatefs.fuse;

import io.spatefs.fuse.libfuse.ProcessHandles;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates the inodes that processes hold before the records of their moves expire, and lets the
 * kernel learn the new names of directories. See journal/handles.md.
 */
record HandleRefresher(MountState mount, ProcessHandles processes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandleRefresher.class);

  /** The kernel answers getcwd and ".." without a request, so they are stale for this long. */
  private static final Duration WORKING_DIRECTORY_INTERVAL = Duration.ofSeconds(1);

  private static final Duration DESCRIPTOR_INTERVAL = Duration.ofMinutes(1);

  private interface Task {
    void run() throws IOException;
  }

  void start() {
    ScheduledExecutorService timer =
        Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().daemon().name("spate-handles-", 0).factory());
    scheduleTask(
        timer,
        WORKING_DIRECTORY_INTERVAL,
        () -> {
          locateInodes(processes.findWorkingDirectories());
          lookUpMovedDirectories();
        });
    scheduleTask(
        timer,
        DESCRIPTOR_INTERVAL,
        () -> {
          Set<Long> ids = new HashSet<>(processes.findAllHeldInodes());
          mount.openFiles.listInodes().forEach(inode -> ids.add(inode.getId()));
          locateInodes(ids);
        });
  }

  private void locateInodes(Set<Long> ids) throws IOException {
    for (long id : ids) {
      Inode inode = mount.inodes.findInode(id);
      if (inode != null && inode.deletedXattrs.get() == null) {
        mount.locator.locateInode(
            inode.findOpener(_ -> true).orElseGet(mount.identities::getMountCaller), inode);
      }
    }
  }

  /**
   * A lookup of its new name moves a directory in the kernel. Another process makes it, because one
   * that is killed while it waits for its own mount never ends.
   */
  private void lookUpMovedDirectories() throws IOException {
    List<SpatePath> paths = mount.inodes.consumeMovedPaths();
    if (paths.isEmpty()) {
      return;
    }
    Process lookup =
        new ProcessBuilder("xargs", "-0", "stat")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (OutputStream arguments = lookup.getOutputStream()) {
      for (SpatePath path : paths) {
        arguments.write(FileNames.unescape(processes.mountPoint() + path.toString()));
        arguments.write(0);
      }
    }
  }

  private static void scheduleTask(ScheduledExecutorService timer, Duration interval, Task task) {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (IOException | RuntimeException e) {
                LOGGER.warn("held inodes were not located: {}", e.toString());
              }
            },
            interval.toMillis(),
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }
}
