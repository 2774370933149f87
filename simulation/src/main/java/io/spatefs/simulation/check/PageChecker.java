package io.spatefs.simulation.check;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.Table;
import io.spatefs.protocol.wire.TrashRow;
import io.spatefs.store.InMemoryStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that each page, inline blobs included, is either in use or garbage. It needs a store
 * without intents, whose garbage no collector has begun to delete.
 */
final class PageChecker {
  private record Location(int partition, ByteString rowKey) {}

  private final Map<Location, ExtentPage> storedPages = new HashMap<>();
  private final List<FileContent> contents = new ArrayList<>();
  private final List<Garbage> garbageRecords = new ArrayList<>();

  PageChecker(InMemoryStore store, int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      for (var row : store.copyRows(partition, Table.NAMESPACE).entrySet()) {
        ByteString value = row.getValue();
        switch (row.getKey().byteAt(0)) {
          case RecordKeys.ENTRY_TAG ->
              contents.add(Messages.parse(EntryRow.parser(), value).getContent());
          case RecordKeys.TRASH_ROW_TAG ->
              contents.add(Messages.parse(TrashRow.parser(), value).getEntry().getContent());
          case RecordKeys.GARBAGE_TAG ->
              garbageRecords.add(Messages.parse(Garbage.parser(), value));
          case RecordKeys.PAGE_TAG ->
              storedPages.put(
                  new Location(partition, row.getKey()),
                  Messages.parse(ExtentPage.parser(), value));
          default -> {}
        }
      }
    }
  }

  void checkPages() {
    Set<Location> used = new HashSet<>();
    for (FileContent content : contents) {
      addExtents(content.getExtentsList(), used);
      addExtents(content.getReferenceCountsList(), used);
      addExtents(content.getDetachedPagesList(), used);
      content.getStagedPublication().getAbortGarbageList().forEach(page -> addSubtree(page, used));
      content.getStagedPublication().getCommitGarbageList().forEach(page -> addPage(page, used));
    }
    Set<Location> garbage = new HashSet<>();
    for (Garbage garbageRecord : garbageRecords) {
      garbageRecord.getPagesList().forEach(page -> addPage(page, garbage));
      garbageRecord.getSubtreesList().forEach(page -> addSubtree(page, garbage));
    }
    requireEmpty("pages that are in use and garbage", Sets.intersection(used, garbage));
    requireEmpty("leaked pages", Sets.difference(storedPages.keySet(), Sets.union(used, garbage)));
  }

  private void addExtents(List<Extent> extents, Set<Location> result) {
    for (Extent extent : extents) {
      if (extent.hasPage()) {
        addSubtree(extent.getPage(), result);
      } else if (extent.hasInlinePage()) {
        addPage(extent.getInlinePage(), result);
      }
    }
  }

  private void addSubtree(PageReference reference, Set<Location> result) {
    ExtentPage page = addPage(reference, result);
    addExtents(page.getExtentsList(), result);
    page.getObsoletePagesList().forEach(obsolete -> addPage(obsolete, result));
  }

  private ExtentPage addPage(PageReference reference, Set<Location> result) {
    Location location =
        new Location(reference.getPartition(), RecordKeys.encodePageKey(reference.getKey()));
    ExtentPage page = storedPages.get(location);
    if (page == null) {
      throw new AssertionError("missing page: " + location);
    }
    result.add(location);
    return page;
  }

  private static void requireEmpty(String description, Set<Location> pages) {
    if (!pages.isEmpty()) {
      throw new AssertionError(description + ": " + pages);
    }
  }
}
