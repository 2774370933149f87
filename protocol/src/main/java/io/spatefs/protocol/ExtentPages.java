package io.spatefs.protocol;

import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.PageReference;
import java.util.List;

/** Creates the items of the trees in {@code FileContent}. */
public final class ExtentPages {
  public static final int MAX_PAGE_EXTENTS = 32;

  private ExtentPages() {}

  /** Returns the extent that stands for {@code children}, whose page is at {@code location}. */
  public static Extent createParent(List<Extent> children, PageReference location) {
    Extent first = children.get(0);
    return Extent.newBuilder()
        .setFileOffset(first.getFileOffset())
        .setLength(ExtentMap.getEnd(children.get(children.size() - 1)) - first.getFileOffset())
        .setPage(
            location.toBuilder()
                .setHeight(first.getPage().getHeight() + 1)
                .setDataBytes(ExtentMap.countDataBytes(children))
                .setHasPlaintext(children.stream().anyMatch(ExtentMap::hasPlaintext))
                .setSourceFree(children.stream().allMatch(ExtentPages::isSourceFree)))
        .build();
  }

  /** Returns true only if no bytes of {@code extent} are in a source. */
  public static boolean isSourceFree(Extent extent) {
    return extent.hasPage() ? extent.getPage().getSourceFree() : !ExtentMap.isExternal(extent);
  }
}
