package io.spatefs.fuse;

import io.spatefs.client.Requests;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.ProcessHandles;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.EntryHandle;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates the inodes that processes hold before the records of their moves expire, and lets the
 * kernel learn the new names of directories. An inode that the cache still has at its path costs no
 * request. See journal/handles.md.
 */
final class HandleRefresher {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandleRefresher.class);

  /** The kernel answers getcwd and ".." without a request, so they are stale for this long. */
  private static final Duration WORKING_DIRECTORY_INTERVAL = Duration.ofSeconds(1);

  private static final Duration DESCRIPTOR_INTERVAL = Duration.ofMinutes(1);

  private final MountState mount;
  private final ProcessHandles processes;

  /** A recent handle of the root, which shows the server's time and the number of its keys. */
  private volatile EntryHandle latestReference = EntryHandle.getDefaultInstance();

  private interface Task {
    void run() throws IOException;
  }

  HandleRefresher(MountState mount, ProcessHandles processes) {
    this.mount = mount;
    this.processes = processes;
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
          mount.directoryMover.moveDirectories();
        });
    scheduleTask(
        timer,
        DESCRIPTOR_INTERVAL,
        () -> {
          Set<Long> ids = new HashSet<>(processes.findAllHeldInodes());
          mount.openFiles.listInodes().forEach(inode -> ids.add(inode.getId()));
          if (!ids.isEmpty()) {
            latestReference =
                mount
                    .contents
                    .getClient()
                    .withoutDirectoryTimes()
                    .execute(Requests.stat(SpatePath.ROOT).setWithHandle(true))
                    .getHandle();
            locateInodes(ids);
          }
        });
  }

  private void locateInodes(Set<Long> ids) throws IOException {
    EntryHandle reference = latestReference;
    Map<Inode, Boolean> checkResults = new HashMap<>();
    for (long id : ids) {
      Inode inode = mount.inodes.findInode(id);
      if (inode == null || inode.deletedXattrs.get() != null) {
        continue;
      }
      Caller caller = inode.findOpener(_ -> true).orElseGet(mount.identities::getMountCaller);
      if (isHandleCurrent(inode.getHandle(), reference)
          && mount.inodes.listLineage(inode).stream()
              .allMatch(
                  entry -> checkResults.computeIfAbsent(entry, _ -> verifyPath(caller, entry)))) {
        inode.pathCheckReference = reference;
      } else {
        mount.locator.locateInode(caller, inode);
      }
    }
  }

  /** A second signature means a rotation, before whose end each handle must get the new key's. */
  private static boolean isHandleCurrent(EntryHandle handle, EntryHandle reference) {
    return handle.getSignaturesCount() == 1
        && reference.getSignaturesCount() == 1
        && handle.getTimeEpoch() == reference.getTimeEpoch();
  }

  /** Returns whether {@code inode} is at its known path, and its handle leads to its attributes. */
  private boolean verifyPath(Caller caller, Inode inode) {
    SpatePath path = mount.inodes.getPath(inode);
    try {
      ClientReply reply =
          mount.executeRequest(
              mount
                  .addHandle(caller.addIdentity(Requests.stat(path)), inode)
                  .setExpectedId(inode.getId()));
      return FileSnapshot.decode(reply).attributes().getLinkCount() == 0
          || inode.getHandle().hasInodePartition();
    } catch (IOException _) {
      return false;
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
