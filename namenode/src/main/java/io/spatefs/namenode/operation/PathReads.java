package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Read;

/**
 * Reads every row of an operation's path from the store in one batch, as HopsFS does with its inode
 * hints. The cache supplies the hints and stands in for row locks, so it still decides the result.
 */
final class PathReads {
  private final ClientTask task;
  private final WaitList waiters = new WaitList();
  private int pendingCount;

  /** Reads the entries that {@code task} has resolved, and its target in {@code directory}. */
  PathReads(ClientTask task, Attributes directory) {
    this.task = task;
    Attributes parent = NamespaceReader.ROOT_PARENT;
    for (CachedEntry entry : task.driver.reader.getUsedEntries()) {
      sendRead(createRead(parent, entry.getName()));
      parent = entry.getAttributes();
    }
    sendRead(
        task instanceof ListDirectory
            ? createRead(directory, Name.MIN)
                .setLimit(Page.MAX_ENTRY_COUNT)
                .setEndKey(RecordKeys.encodeEntryKey(directory.getId(), Name.MAX.bytes()))
            : createRead(directory, ClientTask.getEntryName(task.path)));
  }

  void awaitRows() {
    if (pendingCount > 0) {
      throw task.suspendOn(waiters);
    }
  }

  private static Read.Builder createRead(Attributes directory, Name name) {
    return Read.newBuilder()
        .setPartition(directory.getChildPartition())
        .setKey(RecordKeys.encodeEntryKey(directory.getId(), name.bytes()));
  }

  private void sendRead(Read.Builder read) {
    pendingCount++;
    task.instance.meter.recordStoreRead();
    task.instance.store.read(
        read.build(),
        _ -> {
          if (--pendingCount == 0) {
            waiters.wakeAll();
          }
        });
  }
}
