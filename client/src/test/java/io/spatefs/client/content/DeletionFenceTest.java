package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionFenceTest {
  private static final ByteString KEY = ContentCalls.generateKey();

  @TempDir Path directory = Path.of("");
  private DirectoryBlobStore store;

  @BeforeEach
  void initializeStore() throws IOException {
    store = new DirectoryBlobStore(directory);
    store.initialize();
  }

  /** The file system may have no free inode. */
  @Test
  void deletionCreatesNoFile() throws IOException {
    List<Path> expected = listTree();
    Files.createFile(store.getBlobPath(1, KEY));

    BlobStore.Deleter deleter = store.beginDeletion();

    assertThat(deleter.deleteBlob(1, KEY)).isTrue();
    assertThat(deleter.deleteBlob(1, KEY)).isFalse();
    assertThat(listTree()).isEqualTo(expected);
  }

  @Test
  void deletesBlobThatAKilledCollectorHasRenamed() throws IOException {
    Path slot = Files.createFile(findFence().resolve("0"));

    store.beginDeletion();

    assertThat(slot).doesNotExist();
  }

  @Test
  void fenceOfAnotherCollectorDoesNotRevalidateARemovedOne() throws IOException {
    Path blob = Files.createFile(store.getBlobPath(1, KEY));
    BlobStore.Deleter paused = store.beginDeletion();
    Files.delete(findFence());

    BlobStore.Deleter later = store.beginDeletion();

    assertThatThrownBy(() -> paused.deleteBlob(1, KEY)).hasMessageContaining("was restored");
    assertThat(blob).exists();
    assertThat(later.deleteBlob(1, KEY)).isTrue();
  }

  @Test
  void reassignmentRemovesFenceThatHoldsABlob() throws IOException {
    Path fence = findFence();
    Files.createFile(fence.resolve("0"));

    store.readClusterMarker().reassignStore(1, List.of());

    assertThat(findFence()).isNotEqualTo(fence).isEmptyDirectory();
  }

  private Path findFence() throws IOException {
    List<Path> fences =
        listTree().stream().filter(path -> path.toString().matches(".*/deletions-[^/]*")).toList();
    assertThat(fences).hasSize(1);
    return fences.get(0);
  }

  private List<Path> listTree() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
