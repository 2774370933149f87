package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.Extent;
import org.junit.jupiter.api.Test;

class PendingEditTest {
  private final PendingEdit edit = new PendingEdit();

  /** The writer saw 10 bytes, and another one has extended the file to 30 since. */
  @Test
  void movesAppendsToNewEnd() {
    edit.addWrite(createExtent(10, 5), true, 10);
    assertThat(edit.getSize(30)).isEqualTo(35);
    assertThat(edit.findNext(0, 30)).isEqualTo(createExtent(30, 5));
    assertThat(edit.isOverwriting(30)).isFalse();
  }

  @Test
  void keepsOtherBytesAroundPositionalWrite() {
    edit.addWrite(createExtent(10, 5), false, 10);
    assertThat(edit.getSize(30)).isEqualTo(30);
    assertThat(edit.getRetainedSize(30)).isEqualTo(30);
    assertThat(edit.findNext(0, 30)).isEqualTo(createExtent(10, 5));
  }

  @Test
  void leavesGapWhenExtendedAfterTruncation() {
    edit.addWrite(createExtent(10, 5), false, 10);
    edit.addTruncation(12);
    edit.addTruncation(20);
    edit.addExtension(20);
    assertThat(edit.getSize(30)).isEqualTo(20);
    assertThat(edit.getRetainedSize(30)).isEqualTo(12);
    assertThat(edit.getExtents()).containsExactly(createExtent(10, 2));
  }

  private static Extent createExtent(long fileOffset, long length) {
    return Extent.newBuilder()
        .setBlobKey(ByteString.copyFromUtf8("log"))
        .setFileOffset(fileOffset)
        .setLength(length)
        .build();
  }
}
