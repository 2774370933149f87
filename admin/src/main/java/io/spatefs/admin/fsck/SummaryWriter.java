package io.spatefs.admin.fsck;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.DirectoryGraph;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ScanSummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reduces the entries of one partition to {@link ScanSummary} messages of bounded size. */
final class SummaryWriter {
  private static final int MAX_ENTRIES_PER_SUMMARY = 1 << 16;

  private final Consumer<ScanSummary> output;
  private final LongArrayList positions = new LongArrayList();
  private ScanSummary.Builder summary;
  private long previousDirectory;
  private long previousParent;
  private long previousCreationTimeMicros;
  private long previousPopulated;

  SummaryWriter(int partition, Consumer<ScanSummary> output) {
    this.output = output;
    summary = ScanSummary.newBuilder().setPartition(partition);
  }

  /** Returns the summary that the next {@link #flush} sends. */
  ScanSummary.Builder getSummary() {
    return summary;
  }

  void addEntry(long parentId, EntryRow attributes) {
    long position = IdSet.toPosition(attributes.getId());
    if (parentId == HardLinks.INODE_DIRECTORY_ID) {
      addLinkBalance(attributes, summary.getPartition(), attributes.getLinkCount());
      positions.add(position);
    } else if (HardLinks.isLink(attributes)) {
      addLinkBalance(attributes, attributes.getInodePartition(), -1);
      addChild(parentId, position, attributes);
    } else {
      positions.add(position);
      addChild(parentId, position, attributes);
    }
    flushIfFull();
  }

  /** Adds an id that has no place in the tree. */
  void addId(long id) {
    positions.add(IdSet.toPosition(id));
    flushIfFull();
  }

  private void flushIfFull() {
    if (positions.size() + summary.getLinkBalancesCount() >= MAX_ENTRIES_PER_SUMMARY) {
      flush();
    }
  }

  void addBaseFilter(long directoryId, ByteString filter) {
    summary.putBaseFilters(directoryId, filter);
    // A filter can have a megabyte.
    flush();
  }

  private void addLinkBalance(EntryRow file, int inodePartition, int difference) {
    summary
        .addLinkBalancesBuilder()
        .setFileId(file.getId())
        .setInodePartition(inodePartition)
        .setDifference(difference);
  }

  private void addChild(long parentId, long position, EntryRow attributes) {
    long parent = IdSet.toPosition(parentId);
    DirectoryGraph.Builder graph = summary.getGraphBuilder();
    int lastIndex = graph.getChildCountsCount() - 1;
    if (lastIndex >= 0 && parent == previousPopulated) {
      graph.setChildCounts(lastIndex, graph.getChildCounts(lastIndex) + 1);
    } else {
      graph.addPopulatedDeltas(parent - previousPopulated).addChildCounts(1);
      previousPopulated = parent;
    }
    if (attributes.getType() == EntryType.DIRECTORY) {
      graph
          .addDirectoryDeltas(position - previousDirectory)
          .addParentDeltas(parent - previousParent)
          .addChildPartitions(attributes.getChildPartition())
          .addRemovableOwners(attributes.getOwnerRemovable() ? hashOwner(attributes) : 0)
          .addTopologicalRankOffsets(
              attributes.getTopologicalRank() - attributes.getCreationTimeMicros())
          .addCreationTimeDeltas(attributes.getCreationTimeMicros() - previousCreationTimeMicros);
      if (Fragments.isSplit(attributes)) {
        summary.addSplitDirectories(attributes.toBuilder().clearXattrs());
      }
      previousDirectory = position;
      previousParent = parent;
      previousCreationTimeMicros = attributes.getCreationTimeMicros();
    }
  }

  /** Returns 1 to 65,535, so that the merger needs two bytes for it. */
  private static int hashOwner(EntryRow directory) {
    return 1 + Math.floorMod(directory.getOwner().hashCode(), Character.MAX_VALUE);
  }

  void flush() {
    long[] sorted = positions.toLongArray();
    Arrays.sort(sorted);
    long previousStart = 0;
    int startIndex = 0;
    for (int index = 1; index <= sorted.length; index++) {
      if (index == sorted.length || sorted[index] != sorted[index - 1] + 1) {
        summary
            .addRunStartDeltas(sorted[startIndex] - previousStart)
            .addRunLengths(index - startIndex);
        previousStart = sorted[startIndex];
        startIndex = index;
      }
    }
    summary.getGraphBuilder().setPartition(summary.getPartition());
    output.accept(summary.setEntryCount(sorted.length).build());
    summary =
        ScanSummary.newBuilder()
            .setPartition(summary.getPartition())
            .setSequence(summary.getSequence() + 1);
    positions.clear();
    previousDirectory = 0;
    previousParent = 0;
    previousCreationTimeMicros = 0;
    previousPopulated = 0;
  }
}
