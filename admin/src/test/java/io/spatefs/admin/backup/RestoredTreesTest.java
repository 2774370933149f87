package io.spatefs.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.FileContent;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RestoredTreesTest {
  @Test
  void onlyRowsOfOneFileSharePages() throws IOException {
    FileContent.Builder sparse = FileContent.newBuilder();
    for (long index = 0; index < 100; index++) {
      sparse.addExtentsBuilder().setFileOffset(2 * index).setLength(1);
    }
    FileContent flat = sparse.build();
    try (RestoredTrees trees = new RestoredTrees(ByteString.copyFromUtf8("seed"))) {
      trees.addReference(9, 1, flat);
      trees.addReference(4, 1, flat);
      trees.addReference(4, 2, flat);

      FileContent packed = trees.packContent(9, 1, flat, null);
      assertThat(packed.getExtents(0).getPage().getPartition()).isEqualTo(4);
      assertThat(packed)
          .isEqualTo(trees.packContent(4, 1, flat, null))
          .isNotEqualTo(trees.packContent(4, 2, flat, null));
    }
  }
}
