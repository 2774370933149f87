package io.spatefs.cli.trash;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.DirectoryTimes;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.TrashRequests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Restores a tree from the top down. All progress is in the store: a restored directory's row names
 * its new id, and any other row is removed by the commit that restores it.
 */
final class TreeRestore {
  static final Comparator<TrashEntry> DELETION_ORDER =
      Comparator.comparingLong(TrashEntry::getDeletionMicros)
          .thenComparingLong(entry -> entry.item().getTimeMicros());

  private final SpateClient client;
  private final TrashWalker walker;
  private final long sinceMicros;
  private final LongAdder restoredCount = new LongAdder();
  private final LongAdder earlierCount = new LongAdder();

  private final LongAdder existingCount = new LongAdder();

  /** The command whose entries are restored, besides those since {@link #sinceMicros}. */
  private long deletionId;

  TreeRestore(SpateClient client, TrashWalker walker, long sinceMicros) {
    this.client = client;
    this.walker = walker;
    this.sinceMicros = sinceMicros;
  }

  long getRestoredCount() {
    return restoredCount.sum();
  }

  /** Returns the number of other commands' rows whose names were taken. */
  long getExistingCount() {
    return existingCount.sum();
  }

  /** Returns the number of rows in the restored directories that were not selected. */
  long getEarlierCount() {
    return earlierCount.sum();
  }

  /**
   * At the former path of {@code top}, also restores its missing ancestors, and nothing in them.
   */
  void restoreTop(TrashEntry top, SpatePath destination) throws IOException {
    deletionId = top.item().getDeletionId();
    long parentId = destination.equals(top.getPath()) ? restoreAncestor(top.parent()) : 0;
    restoreEntry(top, destination, parentId);
  }

  void restoreIntoLiveDirectory(TrashDirectory directory) throws IOException {
    restoreChildren(directory, directory.path(), directory.attributes().getId());
  }

  /** Returns the id of the directory that is now at the path of {@code ancestor}. */
  private long restoreAncestor(TrashDirectory ancestor) throws IOException {
    TrashEntry deleted = ancestor.deletedEntry();
    if (deleted == null) {
      return ancestor.attributes().getId();
    }
    Attributes live = walker.findLiveEntry(ancestor.path());
    if (live == null && !deleted.isRestored()) {
      long parentId = restoreAncestor(deleted.parent());
      return sendRestore(deleted, ancestor.path(), parentId, computeMtime(deleted));
    }
    // Another user's directory may show the entry to those who could not reach it.
    if (live == null
        || (live.getId() != deleted.item().getRestoredId()
            && !live.getOwner().equals(ancestor.attributes().getOwner()))) {
      throw new IllegalArgumentException(
          ancestor.path()
              + " has been moved, deleted again or replaced by another user; pass --to to restore to"
              + " another path");
    }
    return live.getId();
  }

  private void restoreEntry(TrashEntry entry, SpatePath destination, long parentId)
      throws IOException {
    if (!entry.isDirectory()) {
      sendRestore(entry, destination, parentId, null);
      return;
    }
    long id = entry.item().getRestoredId();
    Instant mtime;
    if (entry.isRestored()) {
      Attributes live = walker.findLiveEntry(destination);
      if (live == null || live.getId() != id) {
        return;
      }
      // An earlier run has finished this directory if it has set the time.
      mtime = live.getMtimeSetMicros() == 0 ? Timestamps.getMtime(entry.attributes()) : null;
    } else {
      mtime = computeMtime(entry);
      id = sendRestore(entry, destination, parentId, mtime);
    }
    restoreChildren(entry.toDirectory(), destination, id);
    Principal principal = client.getPrincipal();
    if (mtime != null
        && (principal.superuser() || principal.hasName(entry.attributes().getOwner()))) {
      client.execute(
          new AttributeChanges().setMtime(mtime).setExpectedId(id).createRequest(destination));
    }
  }

  private void restoreChildren(TrashDirectory source, SpatePath destination, long destinationId)
      throws IOException {
    walker.readChildren(
        source,
        page -> {
          Map<String, TrashEntry> lastEntries = new LinkedHashMap<>();
          for (TrashEntry entry : page) {
            if (isSelected(entry)) {
              lastEntries.merge(entry.getName(), entry, BinaryOperator.maxBy(DELETION_ORDER));
            } else if (!entry.isRestored() && source.deletedEntry() != null) {
              earlierCount.increment();
            }
          }
          walker.runAll(
              lastEntries.values(),
              entry -> restoreChild(entry, destination.resolve(entry.getName()), destinationId));
        });
  }

  private void restoreChild(TrashEntry entry, SpatePath destination, long parentId)
      throws IOException {
    try {
      restoreEntry(entry, destination, parentId);
    } catch (OperationFailedException e) {
      // Only the named command's entries must come back. Others are mostly replaced versions.
      if (e.getStatus() != Status.ALREADY_EXISTS || entry.item().getDeletionId() == deletionId) {
        throw e;
      }
      existingCount.increment();
    }
  }

  private boolean isSelected(TrashEntry entry) {
    return entry.item().getDeletionId() == deletionId || entry.getDeletionMicros() >= sinceMicros;
  }

  /** Returns the mtime that {@code directory} had before the first deletion that is undone. */
  private Instant computeMtime(TrashEntry directory) throws IOException {
    Attributes stored = directory.attributes();
    LongAccumulator changeMicros =
        new LongAccumulator(
            Math::max,
            stored.getBirthMicros() != 0 ? stored.getBirthMicros() : stored.getMtimeMicros());
    Map<Integer, TrashEntry> firstEntries = new HashMap<>();
    walker.previewChildren(
        directory.toDirectory(),
        page -> {
          for (TrashEntry entry : page) {
            if (isSelected(entry)) {
              firstEntries.merge(entry.partition(), entry, BinaryOperator.minBy(DELETION_ORDER));
            }
          }
        });
    for (TrashEntry first : firstEntries.values()) {
      changeMicros.accumulate(
          first.item().hasPreviousChangeMicros()
              ? first.item().getPreviousChangeMicros()
              : first.getDeletionMicros());
    }
    return Timestamps.getMtime(DirectoryTimes.apply(stored, changeMicros.get()));
  }

  /** Returns the id of the restored entry. */
  private long sendRestore(
      TrashEntry entry, SpatePath destination, long parentId, @Nullable Instant mtime)
      throws IOException {
    ClientRequest.Builder request =
        TrashRequests.restore(destination, entry.partition(), entry.item().getKey())
            .setExpectedParentId(parentId);
    if (mtime != null) {
      request
          .getRestoreTrashBuilder()
          .setMtimeMicros(Timestamps.toMicros(mtime))
          .setMtimeExtraNanos(Timestamps.getExtraNanos(mtime));
    }
    long id = Attributes.parseFrom(client.execute(request).getAttributes()).getId();
    restoredCount.increment();
    return id;
  }
}
