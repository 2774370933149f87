package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;

/**
 * Reads the first page of a directory at its owner. The task holds a barrier on the directory's
 * entry, and its sharers are invalidated, so no child changes until the lock is released.
 */
final class DirectoryCheck {
  private final Task<?> task;
  private final RemoteCall call;

  DirectoryCheck(Task<?> task) {
    this.task = task;
    this.call = new RemoteCall(task);
  }

  void requireEmpty(Attributes directory) {
    if (inspect(directory, 1).getEntryCount() > 0) {
      throw new OperationException(Status.NOT_EMPTY);
    }
  }

  /** Returns whether one page proves that {@code directory} may have {@code owner_removable}. */
  boolean hasOnlyRemovableChildren(Attributes directory) {
    ListingPage subdirectories = inspect(directory, Page.MAX_ENTRY_COUNT).getPage();
    return !subdirectories.getHasMore()
        && subdirectories.getAttributesList().stream()
            .allMatch(
                child ->
                    RemovableSubtrees.isRemovableBy(
                        directory.getOwner(), Messages.parse(Attributes.parser(), child)));
  }

  void reset() {
    call.reset();
  }

  private PartitionReply.Builder inspect(Attributes directory, int limit) {
    return call.awaitReply(
        PeerClient.createRequest(directory, Name.MIN)
            .setInspectDirectory(true)
            .setPriority(task.getPriority())
            .setLimit(limit)
            .build());
  }
}
