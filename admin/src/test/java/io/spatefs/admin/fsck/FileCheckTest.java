package io.spatefs.admin.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.ProblemKind;
import io.spatefs.protocol.wire.UnreadableFile;
import io.spatefs.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The file has one page, with the extents [0, 10) and [10, 20) of a source. */
class FileCheckTest {
  @Test
  void reportsPageReferenceLongerThanItsPage() {
    assertThat(checkFile(30, 30, 2)).singleElement().asString().contains("[20, 30) is lost");
  }

  @Test
  void reportsSurplusReferenceAfterPageWasRewritten() {
    assertThat(checkFile(30, 20, 3)).singleElement().asString().contains("fewer extents");
  }

  @Test
  void acceptsSparseFileAndTruncatedLoss() {
    assertThat(checkFile(30, 20, 2)).isEmpty();
    assertThat(checkFile(20, 20, 3)).isEmpty();
  }

  @Test
  @ExpectedFailure("once a write has rebuilt the reference counts, a lost extent looks like a hole")
  void reportsLostExtentAfterTheCountsWereRebuilt() {
    assertThat(checkFile(30, 20, 2)).isNotEmpty();
  }

  /** Returns the causes of the reported problems. */
  private static List<String> checkFile(long size, long pageLength, long referenceCount) {
    ExtentPage.Builder page = ExtentPage.newBuilder();
    for (int offset : new int[] {0, 10}) {
      page.addExtentsBuilder()
          .setFileOffset(offset)
          .setLength(10)
          .getSourceBuilder()
          .setPath(ByteString.copyFromUtf8("/source"));
    }
    EntryRow.Builder file = EntryRow.newBuilder().setSize(size);
    file.getContentBuilder()
        .addExtentsBuilder()
        .setLength(pageLength)
        .getPageBuilder()
        .setDataBytes(20)
        .setKey(ByteString.copyFrom(new byte[16]));
    file.getContentBuilder().addReferenceCountsBuilder().setReferenceCount(referenceCount);
    List<UnreadableFile> problems = new ArrayList<>();
    try (var scan =
        new FileScanner(
                1,
                (_, _) -> page.build().toByteString(),
                new FileCheck((_, _) -> {}),
                problems::addAll)
            .openScan()) {
      scan.addEntry(file.build());
    }
    assertThat(problems).allMatch(problem -> problem.getKind() == ProblemKind.DAMAGED_CONTENTS);
    return problems.stream().map(UnreadableFile::getCause).toList();
  }
}
