package io.spatefs.admin.fsck;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.client.content.ContentException;
import io.spatefs.client.content.StoredContents;
import io.spatefs.client.content.StoredContents.ExtentVisitor;
import io.spatefs.client.content.StoredContents.PageLoader;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.FileContent;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that a file's tree has lost no extent, and runs {@code storageCheck} on its blobs and
 * sources. See journal/lost-adopted-extents.md.
 */
public record FileCheck(FileScanner.StorageTask storageCheck) implements FileScanner.StorageTask {
  @Override
  public void processStorage(long fileId, List<Extent> extents) throws IOException {
    storageCheck.processStorage(fileId, extents);
  }

  @Override
  public void checkFile(EntryRow file, PageLoader pages) throws IOException {
    FileContent content = file.getContent();
    // A lost extent leaves a hole. Without one, its range has been written again or truncated.
    if (ExtentMap.countDataBytes(content.getExtentsList()) == file.getSize()) {
      return;
    }
    Multiset<ByteString> storageKeys = HashMultiset.create();
    ExtentVisitor counter = extent -> storageKeys.add(StorageKeys.getKey(extent));
    checkPageRanges(content.getExtentsList(), pages, counter);
    StoredContents.visitExtents(content.getDetachedPagesList(), pages, counter);
    // Only a blob or source with several extents has a stored count.
    AtomicLong surplusCount =
        new AtomicLong(-storageKeys.stream().filter(key -> storageKeys.count(key) > 1).count());
    StoredContents.visitExtents(
        content.getReferenceCountsList(),
        pages,
        item -> surplusCount.addAndGet(item.getReferenceCount()));
    if (surplusCount.get() > 0) {
      throw new ContentException(
          ContentException.Kind.DAMAGED,
          "it has fewer extents than its reference counts record, so its holes may be lost bytes");
    }
  }

  /** Also passes each extent below {@code level} to {@code visitor}. */
  private static void checkPageRanges(List<Extent> level, PageLoader pages, ExtentVisitor visitor)
      throws IOException {
    for (Extent extent : level) {
      if (!extent.hasPage()) {
        visitor.visitExtent(extent);
        continue;
      }
      List<Extent> children = pages.loadPage(extent.getPage()).getExtentsList();
      long childrenEnd = ExtentMap.getEnd(children.getLast());
      if (childrenEnd < ExtentMap.getEnd(extent)) {
        throw new ContentException(
            ContentException.Kind.DAMAGED,
            "the extent of the bytes [%d, %d) is lost"
                .formatted(childrenEnd, ExtentMap.getEnd(extent)));
      }
      checkPageRanges(children, pages, visitor);
    }
  }
}
