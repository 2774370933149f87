package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.BlobSeal;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.PageReference;
import java.nio.ByteBuffer;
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

  /**
   * Returns the extent for a range by which a reference is longer than its page; see
   * journal/lost-adopted-extents.md. Its blob does not exist, so a read fails where a hole would
   * give zeros.
   */
  public static Extent createMissingExtent(long start, long end) {
    ByteString key =
        ByteString.copyFrom(
            ByteBuffer.allocate(ExtentMap.KEY_BYTES).putLong(start).putLong(end - start).array());
    return Extent.newBuilder()
        .setFileOffset(start)
        .setLength(end - start)
        .setBlobKey(key)
        .setSeal(
            BlobSeal.newBuilder()
                .setLength(end - start)
                .setSecret(key)
                .setChecksum(key.concat(key)))
        .build();
  }

  /** Returns whether {@code extent} is a part of one from {@link #createMissingExtent}. */
  public static boolean isMissingExtent(Extent extent) {
    ByteString key = extent.getBlobKey();
    return !key.isEmpty() && extent.getSeal().getChecksum().equals(key.concat(key));
  }

  /** Returns true only if no bytes of {@code extent} are in a source. */
  public static boolean isSourceFree(Extent extent) {
    return extent.hasPage() ? extent.getPage().getSourceFree() : !ExtentMap.isExternal(extent);
  }
}
