package io.spatefs.store.disk;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB without the copy that a killed process would leave in the temporary directory. */
public final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  public static synchronized void loadLibrary() {
    if (loaded) {
      return;
    }
    // RocksDB's own variable, for a temporary directory that is mounted with noexec.
    String parent = System.getenv("ROCKSDB_SHAREDLIB_DIR");
    if (parent == null || parent.isEmpty()) {
      parent = System.getProperty("java.io.tmpdir");
    }
    try {
      extractAndLoad(Path.of(parent));
    } catch (RuntimeException | UnsatisfiedLinkError e) {
      throw new IllegalStateException(
          "cannot load RocksDB's native library from %s; set TMPDIR or ROCKSDB_SHAREDLIB_DIR to a directory that has free space and is not mounted with noexec: %s"
              .formatted(parent, Throwables.getRootCause(e).getMessage()));
    }
    loaded = true;
  }

  private static void extractAndLoad(Path parent) {
    try {
      Path directory = Files.createTempDirectory(parent, "spate-rocksdb-");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      } finally {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException _) {
      // A store node has loaded it from its data directory. Otherwise the next call fails too.
    }
    RocksDB.loadLibrary();
  }
}
