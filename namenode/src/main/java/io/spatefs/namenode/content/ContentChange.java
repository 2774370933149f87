package io.spatefs.namenode.content;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PageReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes a change of a file's extents and size: the new entry, the pages to store and the
 * garbage. It writes nothing, and can apply one edit or one {@link #releaseDetachedPages}.
 */
public final class ContentChange {
  /** Together these bound the work of one commit on removed pages. The collector does the rest. */
  private static final int RELEASE_ROUND_COUNT = 4;

  private static final int RELEASE_ROUND_PAGE_COUNT = 8;

  private final EntryRow.Builder file;
  private final PageBuffer pages;
  private final Garbage.Builder garbage = Garbage.newBuilder();
  private final ReferenceCounts references = new ReferenceCounts();
  private final Map<ByteString, PageReference> inlinePagesByBlobKey = new HashMap<>();

  public ContentChange(EntryRow file, PageBuffer pages) {
    this.file = file.toBuilder();
    this.pages = pages;
  }

  /** Returns the garbage that unlinking {@code file} for good leaves. */
  public static Garbage.Builder collectAll(EntryRow file) {
    FileContent content = file.getContent();
    Garbage.Builder garbage =
        Garbage.newBuilder()
            .setFileId(file.getId())
            .setVersion(content.getVersion() + 1)
            .setPinKey(content.getPinKey());
    for (List<Extent> root :
        List.of(
            content.getExtentsList(),
            content.getDetachedPagesList(),
            content.getReferenceCountsList())) {
      for (Extent extent : root) {
        if (extent.hasPage()) {
          garbage.addSubtrees(extent.getPage());
        } else if (!ExtentMap.isHole(extent)) {
          ReferenceCounts.addGarbage(extent, garbage);
        }
      }
    }
    content
        .getWritersList()
        .forEach(writer -> garbage.addAllBlobKeys(writer.getReservedKeysList()));
    StagedPublications.addAbortGarbage(content.getStagedPublication(), garbage);
    Set<ByteString> keys = new LinkedHashSet<>(garbage.getBlobKeysList());
    Set<PageReference> pages = new LinkedHashSet<>(garbage.getPagesList());
    return garbage.clearBlobKeys().addAllBlobKeys(keys).clearPages().addAllPages(pages);
  }

  /** Returns whether {@code content} is that of a file that was never written and has no writer. */
  public static boolean hasOnlyPinKey(FileContent content) {
    return content.equals(FileContent.newBuilder().setPinKey(content.getPinKey()).build());
  }

  public EntryRow.Builder getFile() {
    return file;
  }

  public PageBuffer getPages() {
    return pages;
  }

  public Garbage.Builder buildGarbage() {
    return garbage
        .clone()
        .setFileId(file.getId())
        .setVersion(file.getContent().getVersion())
        .setPinKey(file.getContent().getPinKey())
        .addAllPages(pages.getConsumedPages());
  }

  void addGarbage(Garbage added) {
    garbage.mergeFrom(added);
  }

  /** Drops the file's staged publication, if it has one. Its blobs stay reserved. */
  public void abortStagedPublication() {
    if (file.getContentOrBuilder().hasStagedPublication()) {
      StagedPublications.addAbortGarbage(file.getContent().getStagedPublication(), garbage);
      file.getContentBuilder().clearStagedPublication();
    }
  }

  /** Makes garbage of unpublished blobs. */
  public void discardBlobs(Collection<ByteString> keys) {
    // A registration of format 1 can still name a key that it has published.
    Set<ByteString> publishedKeys = ExtentMap.collectKeys(file.getContent().getExtentsList());
    keys.stream().filter(key -> !publishedKeys.contains(key)).forEach(garbage::addBlobKeys);
  }

  /**
   * Applies {@code edit}, whose extents must be complete. Returns false if it conflicts; this
   * change must then be dropped.
   */
  public boolean applyEdit(ContentEdit edit) {
    FileContent.Builder content = file.getContentBuilder();
    long size = file.getSize();
    if (edit.hasRequiredVersion() && edit.getRequiredVersion() != content.getVersion()) {
      return false;
    }
    boolean compaction = edit.hasExpectedVersion();
    if (compaction
        && (content.getOverwriteVersion() > edit.getExpectedVersion()
            || edit.getMinSize() > size)) {
      return false;
    }
    long retainedSize = edit.hasTruncatedSize() ? Math.min(size, edit.getTruncatedSize()) : size;
    long shift = edit.getAppend() ? retainedSize : 0;
    List<Extent> added =
        edit.getExtentsList().stream()
            .map(extent -> storeInlineBlob(ExtentMap.shift(extent, shift)))
            .toList();
    replaceExtents(retainedSize, added);
    content.setVersion(content.getVersion() + 1);
    if (!compaction
        && (retainedSize < size
            || added.stream().anyMatch(extent -> extent.getFileOffset() < size))) {
      // Whoever may read a part of a plaintext blob can read all of it, removed bytes included.
      if (content.getExtentsList().stream().anyMatch(ExtentMap::hasPlaintext)) {
        return false;
      }
      content.setOverwriteVersion(content.getVersion());
    }
    file.setSize(Math.max(retainedSize, shift + edit.getMinSize()));
    releaseDetachedPages();
    return true;
  }

  /** Releases the references of some detached pages, and settles all reference counts. */
  public void releaseDetachedPages() {
    // Every change of the trees ends here, and may make garbage of pages that a fork shares.
    abortStagedPublication();
    FileContent.Builder content = file.getContentBuilder();
    List<Extent> detached = new ArrayList<>(content.getDetachedPagesList());
    for (int round = 0; round < RELEASE_ROUND_COUNT && !detached.isEmpty(); round++) {
      // Depth first, which keeps the list short.
      List<Extent> last =
          detached.subList(
              Math.max(0, detached.size() - RELEASE_ROUND_PAGE_COUNT), detached.size());
      List<Extent> children = pages.consumePages(last);
      last.clear();
      references.addOldExtents(children);
      children.stream().filter(Extent::hasPage).forEach(detached::add);
    }
    content.clearDetachedPages().addAllDetachedPages(detached);
    references.applyTo(content, pages, garbage);
  }

  /** Moves the inline blob of {@code extent}, if it has one, into a page. */
  private Extent storeInlineBlob(Extent extent) {
    if (extent.getInlineBlob().isEmpty()) {
      return extent;
    }
    PageReference page =
        inlinePagesByBlobKey.computeIfAbsent(
            extent.getBlobKey(),
            _ ->
                pages.addPage(
                    ExtentPage.newBuilder().setInlineBlob(extent.getInlineBlob()).build()));
    return extent.toBuilder().clearInlineBlob().setInlinePage(page).build();
  }

  private void replaceExtents(long retainedSize, List<Extent> added) {
    FileContent.Builder content = file.getContentBuilder();
    List<Long> offsets = new ArrayList<>();
    if (retainedSize < file.getSize()) {
      offsets.add(retainedSize);
    }
    for (Extent extent : added) {
      offsets.add(extent.getFileOffset());
      offsets.add(ExtentMap.getEnd(extent) - 1);
    }
    ExtentTree tree = new ExtentTree(content.getExtentsList(), offsets, pages);
    ExtentMap items = tree.getItems();
    List<Extent> oldItems = items.toList();
    items.truncate(retainedSize);
    for (Extent extent : added) {
      if (ExtentMap.isHole(extent)) {
        items.removeRange(extent.getFileOffset(), ExtentMap.getEnd(extent));
      } else {
        items.put(extent);
      }
    }
    List<Extent> newItems = items.toList();
    references.addOldExtents(oldItems);
    references.addNewExtents(newItems);
    Set<Extent> retainedItems = new HashSet<>(newItems);
    oldItems.stream()
        .filter(item -> item.hasPage() && !retainedItems.contains(item))
        .forEach(content::addDetachedPages);
    content.clearExtents().addAllExtents(tree.pack());
  }
}
