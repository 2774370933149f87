package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    return StagedTree.stageEntries(
        new ListingReader(file, null, true, _ -> {}), SpatePath.parse("/top"), directory, _ -> {});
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
          l,777,ann,lab,1,1,x       | link target has 0 bytes
          f,640,ann,lab,1,1, x      | are ambiguous
          """)
  void namesTheLineOfAnError(String line, String expectedMessage) {
    assertThatThrownBy(() -> stageListing(LISTING + line + "\n"))
        .hasMessageContainingAll("listing, line 4: ", expectedMessage);
    assertThat(directory.toFile().list()).containsExactly("listing");
  }

  /** Returns the name and the target of each child of the top directory. */
  private List<String> readNames(String listing) throws IOException {
    List<String> names = new ArrayList<>();
    try (StagedTree tree = stageListing(listing)) {
      tree.visitChildren(0, (_, name, entry) -> names.add(name + ">" + entry.getSymlinkTarget()));
    }
    return names;
  }

  /** Returns every string of one to three characters that a listing's syntax also uses. */
  private static Stream<String> generateSpecialTexts() {
    List<String> alphabet = List.of("", "a", " ", ",", "\r", "\n", "\uFEFF");
    return Lists.cartesianProduct(alphabet, alphabet, alphabet).stream()
        .map(characters -> String.join("", characters))
        .filter(text -> !text.isEmpty())
        .distinct();
  }

  private List<String> parseNames(String listing) throws IOException {
    List<String> names = new ArrayList<>();
    Path file = Files.writeString(directory.resolve("listing"), listing.replace(',', '\t'));
    new ListingReader(file, null, true, _ -> {})
        .readEntries(
            (path, entry, _, _) -> {
              // StagedTree, which is too slow for this many listings, refuses an empty target.
              checkArgument(entry.getMode() != 0777 || !entry.getSymlinkTarget().isEmpty());
              names.add(path + ">" + entry.getSymlinkTarget());
            });
    return names.stream().map(name -> name.replace('\t', ',')).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {",%s\n", ",%s\r\n", "\0%s\0"})
  void namesAndTargetsSurviveExactlyOrAreRefused(String targetFormat) throws IOException {
    String top = "d,755,u,g,0,1," + targetFormat.formatted("");
    for (String text : generateSpecialTexts().toList()) {
      int size = text.getBytes(StandardCharsets.UTF_8).length;
      Map<String, String> expectedByEntry =
          Map.of(
              "f,644,u,g,0,1," + text + targetFormat.formatted(""), "/" + text + ">",
              "l,777,u,g,1,1," + text + targetFormat.formatted("t"), "/" + text + ">t",
              "l,777,u,g," + size + ",1,n" + targetFormat.formatted(text), "/n>" + text);
      for (var expected : expectedByEntry.entrySet()) {
        try {
          assertThat(parseNames(top + expected.getKey()))
              .containsExactly("/>", expected.getValue());
        } catch (IllegalArgumentException e) {
          assertThat(targetFormat).as("%s", e).doesNotContain("\0");
          assertThat(e).hasMessageContaining("listing, line ");
        }
      }
    }
  }

  @Test
  void keepsCarriageReturnsInNames() throws IOException {
    assertThat(readNames("f,644,u,g,0,1,Icon\r,\nf,644,u,g,0,1,a\rb,\r\n"))
        .containsExactly("Icon\r>", "a\rb>");
    assertThat(readNames("f,644,u,g,0,1,a\r\nf,644,u,g,0,1,b\r\n")).containsExactly("a>", "b>");
    assertThat(readNames("f,644,u,g,0,1,a\rf,644,u,g,0,1,b\r")).containsExactly("a>", "b>");
    assertThatThrownBy(() -> readNames("f,644,u,g,0,1,Icon\r\nf,644,u,g,0,1,b\n"))
        .hasMessageContainingAll("line endings are mixed", "line 1 may belong to a name");
  }

  @Test
  void keepsInvalidUtf8InNulTerminatedListing() throws IOException {
    Path file = directory.resolve("listing");
    Files.writeString(
        file,
        "d,755,u,g,0,1,é\0\0l,777,u,g,1,1,é/é\0è\0".replace(',', '\t'),
        StandardCharsets.ISO_8859_1);
    List<String> names = new ArrayList<>();
    try (StagedTree tree = stageFile(file)) {
      tree.visitChildren(1, (_, name, entry) -> names.add(name + ">" + entry.getSymlinkTarget()));
    }
    assertThat(names).containsExactly("\0E9>\0E8");
  }

  @Test
  void rejectsPathThatIsTooDeepBelowTheDestination() {
    assertThatThrownBy(() -> stageListing("d,755,u,g,0,1," + "a/".repeat(SpatePath.MAX_DEPTH)))
        .hasMessageContaining("below the destination, the path would exceed 1000 names");
  }

  @Test
  void flagsExactlyTheSubtreesThatTheirOwnerMayRemove() throws IOException {
    String listing =
        """
        d,755,ann,g,0,1,own
        d,700,ann,g,0,1,own/a
        f,000,bob,g,0,1,own/a/file
        d,755,ann,g,0,1,foreign
        d,755,ann,g,0,1,foreign/a
        d,755,bob,g,0,1,foreign/a/b
        d,755,ann,g,0,1,foreign/c
        d,755,ann,g,0,1,closed
        d,500,ann,g,0,1,closed/a
        """;
    List<String> flagged = new ArrayList<>();
    try (StagedTree tree = stageListing(listing)) {
      assertThat(tree.getTopAttributes().getOwnerRemovable()).isFalse();
      for (long index = 0; index < tree.getEntryCount(); index++) {
        long parent = index;
        tree.visitChildren(
            parent,
            (_, name, entry) -> {
              if (entry.getOwnerRemovable()) {
                flagged.add(tree.getDirectoryPath(parent) + "/" + name);
              }
            });
      }
    }
    assertThat(flagged).containsExactlyInAnyOrder("/own", "/own/a", "/foreign/a/b", "/foreign/c");
  }

  @Test
  void nameCannotForgeAnEntryOfATextListing() throws IOException {
    Path tree = Files.createDirectory(directory.resolve("tree"));
    Files.createFile(tree.resolve("a"));
    Files.createSymbolicLink(tree.resolve("link"), Path.of("a"));
    String name = "a,\nl,777,root,root,1,1,forged,x";
    String listing = "f,644,u,g,0,1," + name + "\n";
    assertThatThrownBy(() -> readUntrustedOwners(listing, null))
        .hasMessageContaining("--trust-lines");
    assertThatThrownBy(() -> readUntrustedOwners(listing, tree))
        .hasMessageContainingAll("line 2", "part of another entry's name");
    assertThatThrownBy(() -> readUntrustedOwners(listing.replace("forged", "link"), tree))
        .hasMessageContaining("its target differs");
    assertThat(readUntrustedOwners("l,777,forged,g,1,1,link,a\n", tree))
        .containsOnly(Files.getOwner(tree).getName());
    assertThat(readUntrustedOwners("f,644,u,g,0,1," + name + "\0\0", null)).containsExactly("u");
  }

  private List<String> readUntrustedOwners(String listing, @Nullable Path source)
      throws IOException {
    List<String> owners = new ArrayList<>();
    new ListingReader(
            Files.writeString(directory.resolve("listing"), listing.replace(',', '\t')),
            source == null ? null : new ListedFiles(source, Adoption.NONE, false, _ -> {}),
            false,
            _ -> {})
        .readEntries((_, entry, _, _) -> owners.add(entry.getOwner()));
    return owners;
  }

  @Test
  void rejectsTruncatedListing() {
    assertThatThrownBy(() -> readNames(LISTING + "f,644,u,g,0,1,nam"))
        .hasMessageContaining("line 4: the last line has no line ending");
    assertThatThrownBy(() -> readNames("f,644,u,g,0,1,a\0\0f,644,u,g,0,1,nam"))
        .hasMessageContaining("entry 2: expected six tab-terminated fields");
    assertThatThrownBy(() -> readNames(LISTING + "x".repeat(100_000)))
        .hasMessageContaining("line 4: no line ending within");
  }

  @Test
  void rejectsInvalidUtf8() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("listing"), "\n" + LISTING, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> stageFile(file)).hasMessageContaining("line 2: invalid UTF-8");
  }
}
