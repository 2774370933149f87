package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotDirectoryTest {
  private static final StoreMember PEER = StoreMember.getDefaultInstance();
  private static final List<String> NAMES = List.of("1.sst", "2.sst", "3.sst", "CURRENT");

  private static final SnapshotVerifier VERIFIER = new SnapshotVerifier(_ -> {});

  @TempDir private Path directory;
  private final Set<String> requestedNames = new LinkedHashSet<>();
  private SnapshotDirectory source;

  @BeforeEach
  void openSource() throws IOException {
    source =
        new SnapshotDirectory(
            directory.resolve("source"),
            VERIFIER,
            (_, _) -> RaftMessage.getDefaultInstance(),
            (_, _) -> {});
  }

  /** Each file has two chunks. */
  private static String createContent(String databaseId) {
    return databaseId.repeat(1_500_000);
  }

  private void saveSnapshot(long index, String databaseId) throws IOException {
    source.saveSnapshot(
        SnapshotManifest.Position.newBuilder().setIndex(index).build(),
        staging -> {
          for (String name : NAMES) {
            Files.writeString(staging.resolve(name), createContent(databaseId));
          }
          return databaseId;
        });
  }

  /**
   * Opens the target anew. If {@code interrupted}, the download fails inside its third table file.
   */
  private boolean downloadSnapshot(boolean interrupted) throws IOException {
    return openTarget(interrupted).downloadSnapshot(PEER, 1);
  }

  private SnapshotDirectory openTarget(boolean interrupted) throws IOException {
    requestedNames.clear();
    return new SnapshotDirectory(
        directory.resolve("target"),
        VERIFIER,
        (_, read) -> {
          if (read.getFileName().endsWith(".sst")) {
            requestedNames.add(read.getFileName());
          }
          try {
            return interrupted && requestedNames.size() == 3 && read.getOffset() > 0
                ? RaftMessage.getDefaultInstance()
                : source.readSnapshot(read);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        (_, _) -> {});
  }

  @Test
  void interruptedDownloadIsMeasuredUntilItIsComplete() throws IOException {
    saveSnapshot(1, "a");
    SnapshotDirectory target = openTarget(true);
    assertThat(target.downloadSnapshot(PEER, 1)).isFalse();
    long byteCount = target.getDownloadBytes();
    assertThat(byteCount).isGreaterThan(2L * createContent("a").length());

    target = openTarget(false);
    assertThat(target.getDownloadBytes()).isEqualTo(byteCount);
    assertThat(target.downloadSnapshot(PEER, 1)).isTrue();
    assertThat(target.getDownloadBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"a, 1", "b, 3"})
  void downloadReusesOnlyCompleteTableFilesOfTheSameDatabase(
      String databaseId, int expectedFileCount) throws IOException {
    saveSnapshot(1, "a");
    assertThat(downloadSnapshot(true)).isFalse();
    saveSnapshot(2, databaseId);
    assertThat(downloadSnapshot(false)).isTrue();
    assertThat(requestedNames).hasSize(expectedFileCount);
    for (String name : NAMES) {
      assertThat(directory.resolve("target/snapshot_2").resolve(name))
          .hasContent(createContent(databaseId));
    }
    assertThat(directory.resolve("source").toFile().list()).containsExactly("snapshot_2");
  }
}
