package io.spatefs.admin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingReaderTest {
  /** Commas stand for tabs. A child precedes its parent. */
  private static final String LISTING =
      """
      f,640,ann,lab,12,1700000000.1234567890,run/é .bam,
      d,2750,ann,lab,4096,1700000001,run,
      l,777,ann,lab,3,1700000002,latest,run
      """;

  @TempDir Path directory = Path.of("");

  private StagedTree stageListing(String text) throws IOException {
    return stageFile(Files.writeString(directory.resolve("listing"), text.replace(',', '\t')));
  }

  private StagedTree stageFile(Path file) throws IOException {
    return StagedTree.stageEntries(new ListingReader(file, _ -> {}), directory, _ -> {});
  }

  @Test
  void readsEntriesInAnyOrder() throws IOException {
    List<String> entries = new ArrayList<>();
    try (StagedTree tree = stageListing(LISTING)) {
      LongStream.range(0, tree.getEntryCount())
          .forEach(
              parent ->
                  tree.visitChildren(
                      parent,
                      (_, name, entry) ->
                          entries.add(
                              "%s/%s %o %d %d %s"
                                  .formatted(
                                      tree.getDirectoryPath(parent),
                                      name,
                                      entry.getMode(),
                                      entry.getSize(),
                                      entry.getMtimeMicros(),
                                      entry.getSymlinkTarget()))));
    }
    assertThat(entries)
        .containsExactly(
            "/latest 777 3 1700000002000000 run",
            "/run 2750 0 1700000001000000 ",
            "/run/é .bam 640 12 1700000000123456 ");
  }

  @Test
  void ignoresByteOrderMarkLineEndingsBlankLinesAndPadding() throws IOException {
    try (StagedTree clean = stageListing(LISTING);
        StagedTree saved =
            stageListing("\uFEFF" + LISTING.replace("\n", "\r\n \r\n").replace("ann", " ann "));
        StagedTree changed = stageListing(LISTING.replace("640", "644"))) {
      assertThat(saved.getIdentity())
          .isEqualTo(clean.getIdentity())
          .isNotEqualTo(changed.getIdentity());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          f,640,ann                 | found 3 tab-separated fields
          f,rw-,ann,lab,1,1,x       | mode is 'rw-'
          f,640,ann,lab,-1,1,x      | size is '-1'
          f,640,ann,lab,1,1,run/../x| '..'
          f,640,ann,lab,1,1,./run   | path /run appears twice
          f,640,ann,lab,1,1,none/x  | has no directory /none
          f,640,ann,lab,1,1,latest/x| has no directory /latest
          f,640,ann,lab,1,1,tab,name| not a link
          l,777,ann,lab,1,1,x       | target must have
          f,640,ann,lab,1,1, x      | are ambiguous
          """)
  void namesTheLineOfAnError(String line, String expectedMessage) {
    assertThatThrownBy(() -> stageListing(LISTING + line))
        .hasMessageContainingAll("listing, line 4: ", expectedMessage);
    assertThat(directory.toFile().list()).containsExactly("listing");
  }

  @Test
  void rejectsInvalidUtf8() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("listing"), "\n" + LISTING, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> stageFile(file)).hasMessageContaining("line 2: invalid UTF-8");
  }
}
