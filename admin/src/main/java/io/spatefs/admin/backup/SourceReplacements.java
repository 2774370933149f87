package io.spatefs.admin.backup;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.PageWriter;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.ExtentPages;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.store.PartitionLoader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the copies of adopted sources into blobs, without their holes. Thread-safe. */
final class SourceReplacements implements AutoCloseable {
  /** Version 0.2 wrote the zeros too, and a secret must never encrypt other bytes. */
  private static final ByteString LABEL_SUFFIX = ByteString.copyFromUtf8("sparse");

  private static final ByteString OBSOLETE = ByteString.copyFromUtf8("obsolete");
  private static final ByteString REFERENCED = ByteString.copyFromUtf8("referenced");

  /** Has a row for each file id, and under the id and a source's key the extents of its blob. */
  private final ScratchTable table = new ScratchTable();

  /** Maps the row keys of those files' saved pages to {@link #OBSOLETE} or {@link #REFERENCED}. */
  private final ScratchTable pageStates = new ScratchTable();

  private final RestoredTrees trees;
  private volatile boolean empty = true;

  SourceReplacements(ByteString keySeed) {
    trees = new RestoredTrees(keySeed);
  }

  boolean isEmpty() {
    return empty;
  }

  /** Writes the blob for {@code extents}, which share the source that {@code data} comes from. */
  void addBlob(DerivedBlobs blobs, long fileId, List<Extent> extents, DataRuns data)
      throws IOException {
    ByteString sourceKey = StorageKeys.getKey(extents.getFirst());
    ByteString label = sourceKey.concat(LABEL_SUFFIX);
    ByteString rowKey = encodeId(fileId).concat(sourceKey);
    List<Extent> written = blobs.writeBlob(fileId, label, data);
    if (table.findValue(rowKey) == null && replaceExtents(extents, written).isEmpty()) {
      // The file uses only holes of the source, so nothing would ever collect the blob.
      blobs.deleteBlob(fileId, label);
    }
    empty = false;
    table.putRow(encodeId(fileId), sourceKey);
    table.putRow(rowKey, ExtentPage.newBuilder().addAllExtents(written).build().toByteString());
  }

  /**
   * Records which saved pages {@code file} references after its conversion. A transaction may have
   * left several rows of one file, which share pages and need not all be converted.
   */
  void classifyPages(int partition, EntryRow file, StoredContents.PageLoader savedPages) {
    if (hasReplacement(file)) {
      FileContent content = file.getContent();
      FileContent flat = replaceSource(file, savedPages);
      if (flat != null) {
        trees.addReference(partition, file.getId(), flat);
      }
      ByteString state = flat == null ? REFERENCED : OBSOLETE;
      markPages(content.getExtentsList(), state, savedPages);
      markPages(content.getReferenceCountsList(), state, savedPages);
      markPages(content.getDetachedPagesList(), REFERENCED, savedPages);
    }
  }

  private void markPages(List<Extent> level, ByteString state, StoredContents.PageLoader pages) {
    for (Extent extent : Iterables.filter(level, Extent::hasPage)) {
      ByteString rowKey = RecordKeys.encodePageKey(extent.getPage().getKey());
      synchronized (pageStates) {
        if (!REFERENCED.equals(pageStates.findValue(rowKey))) {
          pageStates.putRow(rowKey, state);
        }
      }
      try {
        markPages(pages.loadPage(extent.getPage()).getExtentsList(), state, pages);
      } catch (IOException _) {
        // The scan of the files has reported the missing page.
      }
    }
  }

  /** Valid after {@link #classifyPages} has seen every entry. */
  boolean isObsoletePage(ByteString rowKey) {
    return OBSOLETE.equals(pageStates.findValue(rowKey));
  }

  /** Returns the contents of {@code file}, in new trees if a blob has replaced its source. */
  FileContent convertContent(
      EntryRow file, StoredContents.PageLoader savedPages, int partition, PartitionLoader loader) {
    FileContent flat = hasReplacement(file) ? replaceSource(file, savedPages) : null;
    return flat == null
        ? file.getContent()
        : trees.packContent(partition, file.getId(), flat, loader);
  }

  private boolean hasReplacement(EntryRow file) {
    return table.findValue(encodeId(file.getId())) != null;
  }

  /**
   * Returns the converted contents of {@code file} without pages, or null if they do not change.
   */
  private @Nullable FileContent replaceSource(EntryRow file, StoredContents.PageLoader savedPages) {
    FileContent content = file.getContent();
    List<Extent> saved = new ArrayList<>();
    List<Extent> lost = new ArrayList<>();
    List<Extent> detached = new ArrayList<>();
    ExtentMap counts = new ExtentMap(List.of());
    try {
      StoredContents.visitExtents(content.getReferenceCountsList(), savedPages, counts::put);
      flattenExtents(content.getExtentsList(), savedPages, saved, lost);
      StoredContents.visitExtents(content.getDetachedPagesList(), savedPages, detached::add);
    } catch (IOException _) {
      // A file that lacks a page stays as it is, for fsck to report.
      return null;
    }
    ByteString row =
        saved.stream()
            .filter(ExtentMap::isExternal)
            .findFirst()
            .map(
                extent ->
                    table.findValue(encodeId(file.getId()).concat(StorageKeys.getKey(extent))))
            .orElse(null);
    if (row == null) {
      return null;
    }
    List<Extent> extents =
        replaceExtents(saved, Messages.parse(ExtentPage.parser(), row).getExtentsList());
    extents.addAll(lost);
    extents.sort(Comparator.comparingLong(Extent::getFileOffset));
    // A count that disagrees with the saved extents stays, so that fsck still reports the damage.
    for (Extent item : countReferences(saved, detached)) {
      if (item.equals(counts.findNext(item.getFileOffset()))) {
        counts.removeRange(item.getFileOffset(), ExtentMap.getEnd(item));
      }
    }
    countReferences(extents, detached).forEach(counts::put);
    return content.toBuilder()
        .clearExtents()
        .addAllExtents(extents)
        .clearReferenceCounts()
        .addAllReferenceCounts(counts.toList())
        .build();
  }

  /** Adds to {@code lost} each range by which a reference is longer than its page. */
  private static void flattenExtents(
      List<Extent> level, StoredContents.PageLoader pages, List<Extent> saved, List<Extent> lost)
      throws IOException {
    for (Extent extent : level) {
      if (!extent.hasPage()) {
        saved.add(extent);
        continue;
      }
      List<Extent> children = pages.loadPage(extent.getPage()).getExtentsList();
      flattenExtents(children, pages, saved, lost);
      long childrenEnd = ExtentMap.getEnd(children.getLast());
      if (childrenEnd < ExtentMap.getEnd(extent)) {
        lost.add(ExtentPages.createMissingExtent(childrenEnd, ExtentMap.getEnd(extent)));
      }
    }
  }

  private static List<Extent> countReferences(List<Extent> extents, List<Extent> detached) {
    return PageWriter.countReferences(Iterables.concat(extents, detached));
  }

  /** The file offsets of {@code written} are offsets in the source. */
  private static List<Extent> replaceExtents(List<Extent> extents, List<Extent> written) {
    ExtentMap sourceData = new ExtentMap(written);
    List<Extent> replaced = new ArrayList<>();
    for (Extent extent : extents) {
      if (!ExtentMap.isExternal(extent)) {
        replaced.add(extent);
        continue;
      }
      long start = extent.getBlobOffset();
      long end = start + extent.getLength();
      for (Extent data = sourceData.findNext(start);
          data != null && data.getFileOffset() < end;
          data = sourceData.findNext(ExtentMap.getEnd(data))) {
        replaced.add(
            ExtentMap.shift(ExtentMap.slice(data, start, end), extent.getFileOffset() - start));
      }
    }
    return replaced;
  }

  private static ByteString encodeId(long fileId) {
    return ByteString.copyFrom(Longs.toByteArray(fileId));
  }

  @Override
  public void close() throws IOException {
    try (pageStates;
        trees) {
      table.close();
    }
  }
}
