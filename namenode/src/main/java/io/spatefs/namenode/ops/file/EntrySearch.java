package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Departures;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryPaths;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Departure;
import io.spatefs.protocol.wire.DepartureQuery;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.LocateReply.Result;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current path of an entry from an earlier one, by its {@link Departures}. It goes from
 * the entry up to the root and verifies each locator before it uses the directory's id, so a forged
 * path reveals nothing about other entries.
 */
final class EntrySearch {
  /** Each query is a round trip, after which the whole search runs again. */
  private static final int MAX_QUERY_COUNT = 32;

  private final Transaction transaction;
  private final long leafId;

  /** Where each entry is expected, by its id. */
  private final Map<Long, EntryLocator> locators = new HashMap<>();

  private int queryCount;
  private int inodePartition;
  private long historyStartMicros;
  private boolean deletionInferred;
  private @Nullable EntryRow leaf;

  EntrySearch(Transaction transaction, long leafId, EntryPath lastPath) {
    Arguments.require(
        lastPath.getLocatorsCount() <= SpatePath.MAX_DEPTH, "last_path has too many locators");
    for (EntryLocator locator : lastPath.getLocatorsList()) {
      Arguments.requirePartition(transaction, locator.getPartition());
    }
    this.transaction = transaction;
    this.leafId = leafId;
    addLocators(leafId, lastPath);
  }

  /** Returns the leaf's entry or inode, also after its deletion if that was recorded. */
  @Nullable EntryRow getLeaf() {
    return leaf;
  }

  /** Returns the time before which a departure may have been missed, or 0 if none can have been. */
  long getHistoryStartMicros() {
    return historyStartMicros;
  }

  /** Returns whether {@code DELETED} follows only from the absence of a later departure. */
  boolean isDeletionInferred() {
    return deletionInferred;
  }

  /** Returns the path after {@code FOUND}, and the one to continue from after {@code PARTIAL}. */
  EntryPath getPath() {
    Deque<EntryLocator> path = new ArrayDeque<>();
    Set<Long> visitedIds = new HashSet<>();
    for (long id = leafId;
        locators.containsKey(id) && visitedIds.add(id);
        id = path.getFirst().getDirectoryId()) {
      path.addFirst(locators.get(id));
    }
    return EntryPath.newBuilder().addAllLocators(path).build();
  }

  /** If {@code acceptInode}, a file's inode ends the search; otherwise one of its names does. */
  Result findPath(boolean acceptInode) {
    for (long id = leafId; id != RecordKeys.ROOT_ID; id = getLocator(id).getDirectoryId()) {
      Result result = findEntry(id, acceptInode && id == leafId);
      if (result != Result.FOUND) {
        return result;
      }
    }
    return Result.FOUND;
  }

  /** Looks only for the leaf's inode in {@code partition}. */
  Result findInode(int partition) {
    Arguments.requirePartition(transaction, partition);
    inodePartition = partition;
    leaf = Inodes.locateInode(partition, leafId).findEntry(transaction);
    if (leaf != null) {
      return Result.INODE;
    }
    // Without a departure, the file either had no contents or its last state is no longer stored.
    PartitionReply reply = queryDeparture(partition, leafId);
    if (!adoptDeletedEntry(leafId, reply.getRow())) {
      historyStartMicros = reply.getHistoryStartMicros();
      deletionInferred = true;
    }
    return Result.DELETED;
  }

  /** Returns the partition of the leaf's inode, after {@code INODE}. */
  int getInodePartition() {
    return inodePartition;
  }

  private Result findEntry(long id, boolean acceptInode) {
    Set<ByteString> followedRecords = new HashSet<>();
    while (true) {
      EntryLocator locator = getLocator(id);
      int partition = locator.getPartition();
      EntryRow entry = EntryLocation.decode(locator, partition).findEntry(transaction);
      boolean present = entry != null && entry.getId() == id;
      if (entry != null && present && !(acceptInode && HardLinks.isLink(entry))) {
        leaf = id == leafId ? entry : leaf;
        return Result.FOUND;
      }
      if (acceptInode) {
        // An inode is created in the partition in which its file was.
        inodePartition = entry != null && present ? entry.getInodePartition() : partition;
        leaf = Inodes.locateInode(inodePartition, id).findEntry(transaction);
        if (leaf != null) {
          return Result.INODE;
        }
      }
      if (queryCount == MAX_QUERY_COUNT) {
        return Result.PARTIAL;
      }
      PartitionReply reply = queryDeparture(partition, id);
      if (reply.getRow().isEmpty()) {
        historyStartMicros = reply.getHistoryStartMicros();
        deletionInferred = true;
        return Result.DELETED;
      }
      if (adoptDeletedEntry(id, reply.getRow())) {
        return Result.DELETED;
      }
      Departure departure = Messages.parse(Departure.parser(), reply.getRow());
      if (acceptInode && departure.hasInodePartition()) {
        return findInode(departure.getInodePartition());
      }
      // A record that is still the last one after it was followed leads to where the entry ended.
      if (!followedRecords.add(reply.getRow())) {
        deletionInferred = true;
        return Result.DELETED;
      }
      addLocators(id, departure.getDestination());
    }
  }

  private boolean adoptDeletedEntry(long id, ByteString record) {
    Departure departure = Messages.parse(Departure.parser(), record);
    if (departure.hasDeletedEntry() && id == leafId) {
      leaf = departure.getDeletedEntry();
    }
    return departure.hasDeletedEntry();
  }

  private PartitionReply queryDeparture(int partition, long id) {
    PartitionReply reply =
        transaction
            .getCalls()
            .call(
                PartitionRequest.newBuilder()
                    .setPartition(partition)
                    .setQueryDeparture(
                        DepartureQuery.newBuilder().setId(id).setSequence(++queryCount))
                    .build());
    if (reply.getStatus() != Status.OK) {
      throw new OperationException(
          Status.UNAVAILABLE,
          "partition " + partition + " answered a query with " + reply.getStatus());
    }
    return reply;
  }

  private EntryLocator getLocator(long id) {
    Arguments.require(locators.containsKey(id), "last_path does not start at the root");
    return locators.getOrDefault(id, EntryLocator.getDefaultInstance());
  }

  private void addLocators(long id, EntryPath path) {
    for (int index = 0; index < path.getLocatorsCount(); index++) {
      locators.put(EntryPaths.getEntryId(path, index, id), path.getLocators(index));
    }
  }
}
