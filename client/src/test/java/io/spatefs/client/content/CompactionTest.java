package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionTest {
  @Test
  void copiesEachAppendedByteFewTimes() {
    int appendCount = 100_000;
    ExtentMap file = new ExtentMap(List.of());
    long copiedBytes = 0;
    for (int offset = 0; offset < appendCount; offset++) {
      file.put(createExtent(offset, offset + 1));
      List<Extent> extents = file.toList();
      if (extents.size() >= ExtentMap.MAX_INLINE_EXTENTS) {
        Compaction.Range range = Compaction.selectRange(extents);
        Extent merged =
            createExtent(
                extents.get(range.start()).getFileOffset(),
                ExtentMap.getEnd(extents.get(range.end() - 1)));
        file.put(merged);
        copiedBytes += merged.getLength();
        assertThat(file.toList()).hasSizeLessThan(ExtentMap.MAX_INLINE_EXTENTS);
      }
    }

    assertThat(copiedBytes).isLessThan(8L * appendCount);
  }

  private static Extent createExtent(long start, long end) {
    return Extent.newBuilder().setFileOffset(start).setLength(end - start).build();
  }
}
