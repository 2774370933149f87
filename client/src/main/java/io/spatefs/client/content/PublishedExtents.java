package io.spatefs.client.content;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The extents of one version of a file. Pages are fetched when they are needed. */
final class PublishedExtents {
  private final List<Extent> root;
  private final StoredContents.PageLoader pages;

  PublishedExtents(List<Extent> root, StoredContents.PageLoader pages) {
    this.root = root;
    this.pages = pages;
  }

  /** Returns the first extent that ends after {@code position}, or null. */
  @Nullable Extent findNext(long position) throws IOException {
    return find(root, position, true);
  }

  /** Returns the last extent that starts before {@code position}, or null. */
  @Nullable Extent findPrevious(long position) throws IOException {
    return find(root, position, false);
  }

  void visitExtents(StoredContents.ExtentVisitor visitor) throws IOException {
    StoredContents.visitExtents(root, pages, visitor);
  }

  private @Nullable Extent find(List<Extent> level, long position, boolean forward)
      throws IOException {
    for (int step = 0; step < level.size(); step++) {
      Extent extent = level.get(forward ? step : level.size() - 1 - step);
      if (forward ? ExtentMap.getEnd(extent) > position : extent.getFileOffset() < position) {
        if (!extent.hasPage()) {
          return extent;
        }
        List<Extent> children = pages.loadPage(extent.getPage()).getExtentsList();
        Extent found = find(children, position, forward);
        if (found == null) {
          throw new ContentException(
              ContentException.Kind.DAMAGED,
              "the extent of offset " + position + " is lost; spate fsck lists the affected files");
        }
        return found;
      }
    }
    return null;
  }
}
