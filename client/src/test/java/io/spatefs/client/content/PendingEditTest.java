package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingEditTest {
  private final PendingEdit edit = new PendingEdit();

  /** The writer saw 10 bytes, and another one has extended the file since. */
  private final ExtentMap published = new ExtentMap(List.of(createExtent("other", 0, 30)));

  @Test
  void movesAppendsToNewEnd() {
    edit.addWrite(createExtent("log", 10, 5), true, 10);
    assertThat(published.applyEdit(edit.build(), 30)).isEqualTo(35);
    assertThat(published.toList())
        .containsExactly(createExtent("other", 0, 30), createExtent("log", 30, 5));
  }

  @Test
  void keepsOtherBytesAroundPositionalWrite() {
    edit.addWrite(createExtent("log", 10, 5), false, 10);
    assertThat(published.applyEdit(edit.build(), 30)).isEqualTo(30);
    assertThat(published.toList())
        .containsExactly(
            createExtent("other", 0, 10),
            createExtent("log", 10, 5),
            createExtent("other", 15, 15).toBuilder().setBlobOffset(15).build());
  }

  @Test
  void leavesGapWhenExtendedAfterTruncation() {
    edit.addWrite(createExtent("log", 10, 5), true, 10);
    edit.addTruncation(12, 10);
    edit.addTruncation(20, 10);
    assertThat(published.applyEdit(edit.build(), 30)).isEqualTo(20);
    assertThat(published.toList())
        .containsExactly(createExtent("other", 0, 10), createExtent("log", 10, 2));
  }

  private static Extent createExtent(String key, long fileOffset, long length) {
    return Extent.newBuilder()
        .setBlobKey(ByteString.copyFromUtf8(key))
        .setFileOffset(fileOffset)
        .setLength(length)
        .build();
  }
}
