package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.Partitioning;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("try") // Java 17 has no unnamed variables.
class CollectionLockTest {
  private static final long OLD_FILE_ID = Partitioning.MAX_PARTITION_COUNT;

  /** Its byte is the last one that stands for a file. */
  private static final long NEW_FILE_ID = -1;

  @TempDir Path directory = Path.of("");

  /** The file system may have no free inode. */
  @Test
  void deletionCreatesNoFile() throws IOException {
    DirectoryBlobStore store = new DirectoryBlobStore(directory);
    store.initialize();
    int fileCount = directory.toFile().list().length;
    try (Closeable deletion = store.beginDeletion()) {
      assertThat(store.isCollectionSuspended()).isFalse();
      assertThat(directory.toFile().list().length).isEqualTo(fileCount);
    }
  }

  @Test
  void eachLockOutlivesTheOtherAndIsVisibleToAnotherProcess() throws Exception {
    CollectionLock backup;
    try (CollectionLock deletion = CollectionLock.acquireForDeletion(directory)) {
      CollectionLock.acquireShared(directory).close();
      CollectionLock.acquireForDeletion(directory).close();
      assertLocks("deleting true, suspended false, retained []");
      backup = CollectionLock.acquireShared(directory);
      assertLocks("deleting true, suspended true");
    }
    try (backup) {
      assertLocks("deleting false, suspended true");
      backup.limitToIds(List.of(1L));
      assertLocks("deleting false, suspended false, retained [" + OLD_FILE_ID + "]");
    }
  }

  private void assertLocks(String expected) throws Exception {
    assertThat(LockReader.describeLocks(directory)).isEqualTo(expected);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                LockReader.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).endsWith(expected);
  }

  static final class LockReader {
    private LockReader() {}

    public static void main(String[] arguments) throws IOException {
      System.out.print(describeLocks(Path.of(arguments[0])));
    }

    /** Tests the locks as a restore does, and then as a collector does. */
    static String describeLocks(Path directory) throws IOException {
      String prefix = "deleting " + CollectionLock.isDeleting(directory) + ", suspended ";
      try (CollectionLock deletion = CollectionLock.acquireForDeletion(directory)) {
        return CollectionLock.isHeld(directory)
            ? prefix + "true"
            : prefix
                + "false, retained "
                + CollectionLock.selectLockedIds(directory, Set.of(OLD_FILE_ID, NEW_FILE_ID));
      }
    }
  }
}
