package io.spatefs.client.content;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.Extent;
import java.util.List;

/** The changes of a writer since its last commit. */
final class PendingEdit {
  /** While there are only appends, they follow the end of the file as other writers move it. */
  private final ContentEdit.Builder edit = ContentEdit.newBuilder().setAppend(true);

  private ExtentMap extents = new ExtentMap(List.of());

  /** Records a write to a file whose published size is {@code baseSize}. */
  void addWrite(Extent extent, boolean append, long baseSize) {
    if (!append) {
      fixOffsets(baseSize);
    }
    Extent recorded =
        edit.getAppend()
            ? extent.toBuilder().setFileOffset(extent.getFileOffset() - baseSize).build()
            : extent;
    extents.put(recorded);
    edit.setMinSize(Math.max(edit.getMinSize(), ExtentMap.getEnd(recorded)));
  }

  void addTruncation(long size, long baseSize) {
    fixOffsets(baseSize);
    extents.truncate(size);
    edit.setTruncatedSize(edit.hasTruncatedSize() ? Math.min(size, edit.getTruncatedSize()) : size)
        .setMinSize(size);
  }

  ContentEdit build() {
    return edit.clone().addAllExtents(extents.toList()).build();
  }

  private void fixOffsets(long baseSize) {
    if (edit.getAppend() && edit.getMinSize() > 0) {
      ContentEdit appends = build();
      extents = new ExtentMap(List.of());
      edit.setMinSize(extents.applyEdit(appends, baseSize));
    }
    edit.setAppend(false);
  }
}
