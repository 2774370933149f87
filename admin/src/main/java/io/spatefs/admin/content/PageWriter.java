package io.spatefs.admin.content;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.ExtentPages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.ReferenceCountItems;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives contents their stored form without a namenode, and loads their pages into a partition. */
public final class PageWriter {
  private final ByteString keySeed;
  private final int partition;
  private final @Nullable PartitionLoader loader;
  private long pageCount;

  /** Without a {@code loader}, it only refers to the pages of a writer with equal arguments. */
  public PageWriter(ByteString keySeed, int partition, @Nullable PartitionLoader loader) {
    this.keySeed = keySeed;
    this.partition = partition;
    this.loader = loader;
  }

  /** Returns the items of {@code FileContent.reference_counts} for {@code extents}. */
  public static List<Extent> countReferences(Iterable<Extent> extents) {
    Map<Long, Long> counts = new TreeMap<>();
    extents.forEach(extent -> counts.merge(ReferenceCountItems.computeHash(extent), 1L, Long::sum));
    return counts.entrySet().stream()
        .filter(count -> count.getValue() > 1)
        .map(count -> ReferenceCountItems.createItem(count.getKey(), count.getValue()))
        .toList();
  }

  /** Moves the extents and counts of {@code flat} into pages if they do not fit an entry. */
  public FileContent packContent(FileContent flat) {
    return flat.toBuilder()
        .clearExtents()
        .addAllExtents(packItems(flat.getExtentsList()))
        .clearReferenceCounts()
        .addAllReferenceCounts(packItems(flat.getReferenceCountsList()))
        .build();
  }

  /** Deletes the pages of an earlier writer with the same seed and partition. */
  public void deletePages(FileScanner.PageRows rows) {
    long storedCount = 0;
    while (rows.readRow(partition, RecordKeys.encodePageKey(deriveKey(storedCount))) != null) {
      storedCount++;
    }
    // In descending order, so that an interruption leaves no gap.
    while (storedCount > 0) {
      Objects.requireNonNull(loader)
          .deleteRow(Table.NAMESPACE, RecordKeys.encodePageKey(deriveKey(--storedCount)));
    }
  }

  /**
   * A repeated command overwrites its pages. The label is longer than any of {@link DerivedBlobs}.
   */
  private ByteString deriveKey(long index) {
    byte[] hash =
        Hashing.hmacSha256(keySeed.toByteArray())
            .hashUnencodedChars("page " + index + " of partition " + partition)
            .asBytes();
    return ByteString.copyFrom(hash, 0, ExtentMap.KEY_BYTES);
  }

  private List<Extent> packItems(List<Extent> items) {
    List<Extent> level = items;
    while (level.size() > ExtentMap.MAX_INLINE_EXTENTS) {
      level =
          Lists.partition(level, ExtentPages.MAX_PAGE_EXTENTS).stream()
              .map(this::writePage)
              .toList();
    }
    return level;
  }

  private Extent writePage(List<Extent> children) {
    ByteString key = deriveKey(pageCount++);
    if (loader != null) {
      loader.addRow(
          Table.NAMESPACE,
          RecordKeys.encodePageKey(key),
          ExtentPage.newBuilder().addAllExtents(children).build().toByteString());
    }
    return ExtentPages.createParent(
        children, PageReference.newBuilder().setPartition(partition).setKey(key).build());
  }
}
