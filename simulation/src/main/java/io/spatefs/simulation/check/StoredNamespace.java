package io.spatefs.simulation.check;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The namespace as the store has it at one instant. */
public final class StoredNamespace {
  private record DirectoryKey(int partition, long id) {}

  private final Map<DirectoryKey, ListingPage.Builder> directories = new LinkedHashMap<>();
  private final List<String> pendingRecords = new ArrayList<>();

  public StoredNamespace(InMemoryStore store, int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      int recordCount = 0;
      for (var row : store.copyRows(partition, Table.NAMESPACE).entrySet()) {
        ByteString key = row.getKey();
        switch (key.byteAt(0)) {
          case RecordKeys.ENTRY_TAG ->
              getPage(partition, RecordKeys.decodeDirectoryId(key))
                  .addNames(ByteString.copyFrom(RecordKeys.decodeName(key)))
                  .addAttributes(EntryRows.toAttributes(row.getValue()));
          case RecordKeys.CHILD_CHANGE_TAG -> getPage(partition, RecordKeys.decodeDirectoryId(key));
          case RecordKeys.PENDING_TAG -> {
            recordCount++;
            pendingRecords.add(
                Messages.parse(PendingRecord.parser(), row.getValue()).getRecordCase()
                    + " in partition "
                    + partition);
          }
          default -> {}
        }
      }
      var header = Messages.parse(PartitionHeader.parser(), store.getState(partition).getHeader());
      if (header.getPendingRecordCount() != recordCount) {
        throw new AssertionError(
            "wrong header: partition %d has %d pending records and %s"
                .formatted(partition, recordCount, header));
      }
    }
  }

  /** Describes the stored intents, decisions and reclamations. */
  public List<String> getPendingRecords() {
    return pendingRecords;
  }

  /** Returns the whole listing of every directory that is reachable from the root. */
  public Map<SpatePath, ListingPage> listReachableDirectories() {
    Map<SpatePath, ListingPage> listings = new LinkedHashMap<>();
    visitDirectory(SpatePath.ROOT, RecordKeys.DEFAULT_ROOT, listings, new HashSet<>());
    return listings;
  }

  /** Returns the locators of {@code path}, if that names the entry {@code id} and not the root. */
  public Optional<EntryPath> findPath(SpatePath path, long id) {
    EntryPath.Builder locators = EntryPath.newBuilder();
    EntryRow entry = RecordKeys.DEFAULT_ROOT;
    for (int depth = 0; depth < path.getDepth(); depth++) {
      ByteString name = ByteString.copyFrom(path.getNameBytes(depth));
      ListingPage.Builder page =
          directories.get(new DirectoryKey(entry.getChildPartition(), entry.getId()));
      if (page == null || !page.getNamesList().contains(name)) {
        return Optional.empty();
      }
      locators
          .addLocatorsBuilder()
          .setPartition(entry.getChildPartition())
          .setDirectoryId(entry.getId())
          .setName(name);
      entry =
          Messages.parse(EntryRow.parser(), page.getAttributes(page.getNamesList().indexOf(name)));
    }
    return entry.getId() == id && !path.isRoot() ? Optional.of(locators.build()) : Optional.empty();
  }

  /** Describes the directories that have rows and are not reachable from the root. */
  public List<String> findOrphans() {
    Set<DirectoryKey> visited = new HashSet<>();
    visited.add(new DirectoryKey(Partitioning.ROOT_PARTITION, RecordKeys.ROOT_PARENT_ID));
    visitDirectory(SpatePath.ROOT, RecordKeys.DEFAULT_ROOT, new HashMap<>(), visited);
    return directories.keySet().stream()
        .filter(
            key ->
                !visited.contains(key)
                    && key.id != HardLinks.INODE_DIRECTORY_ID
                    && key.id != FileLocks.LOCK_DIRECTORY_ID)
        .map(DirectoryKey::toString)
        .toList();
  }

  private void visitDirectory(
      SpatePath path,
      EntryRow directory,
      Map<SpatePath, ListingPage> listings,
      Set<DirectoryKey> visited) {
    if (!visited.add(new DirectoryKey(directory.getChildPartition(), directory.getId()))) {
      throw new AssertionError(
          "two entries: directory " + directory.getId() + " is also at " + path);
    }
    ListingPage page = getPage(directory.getChildPartition(), directory.getId()).build();
    listings.put(path, replaceLinks(page));
    for (int index = 0; index < page.getNamesCount(); index++) {
      EntryRow child = Messages.parse(EntryRow.parser(), page.getAttributes(index));
      if (child.getType() == EntryType.DIRECTORY) {
        visitDirectory(path.resolve(page.getNames(index).toStringUtf8()), child, listings, visited);
      }
    }
  }

  /** A link whose inode is still in an intent stays as it is. */
  private ListingPage replaceLinks(ListingPage page) {
    ListingPage.Builder replaced = page.toBuilder();
    for (int index = 0; index < page.getAttributesCount(); index++) {
      EntryRow entry = Messages.parse(EntryRow.parser(), page.getAttributes(index));
      if (HardLinks.isLink(entry)) {
        ListingPage.Builder inodes =
            getPage(entry.getInodePartition(), HardLinks.INODE_DIRECTORY_ID);
        int inodeIndex =
            inodes
                .getNamesList()
                .indexOf(ByteString.copyFrom(HardLinks.getInodeName(entry.getId())));
        if (inodeIndex >= 0) {
          replaced.setAttributes(index, inodes.getAttributes(inodeIndex));
        }
      }
    }
    return replaced.build();
  }

  private ListingPage.Builder getPage(int partition, long directoryId) {
    return directories.computeIfAbsent(
        new DirectoryKey(partition, directoryId),
        _ -> ListingPage.newBuilder().setDirectoryId(directoryId));
  }
}
