package io.spatefs.store.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the complete table files of an interrupted snapshot download for the next attempt. JRaft
 * cancels a download after one election timeout of silence, and would delete all of its files.
 */
public final class ResumableSnapshotStorage extends LocalSnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(ResumableSnapshotStorage.class);

  private final Path downloadDirectory;
  private final RaftOptions options;

  ResumableSnapshotStorage(String path, RaftOptions options) {
    super(path, null, options);
    this.downloadDirectory = Path.of(path, "temp");
    this.options = options;
  }

  /**
   * Adds {@code file} to a snapshot. JRaft reuses a local file that has the same name and checksum.
   * Table files are immutable, and their names are unique while a database is open, so {@code
   * databaseId}, which must differ for each opening, identifies the content without reading it.
   */
  public static void addFile(SnapshotWriter writer, Path file, UUID databaseId) {
    LocalFileMeta.Builder metadata = LocalFileMeta.newBuilder();
    if (file.toString().endsWith(".sst")) {
      metadata.setChecksum(databaseId + formatSizeSuffix(file));
    }
    writer.addFile(file.getFileName().toString(), metadata.build());
  }

  private static String formatSizeSuffix(Path file) {
    return ":" + file.toFile().length();
  }

  /** {@code fromEmpty} is false for a download. */
  @Override
  public SnapshotWriter create(boolean fromEmpty) {
    if (!fromEmpty) {
      var writer =
          new LocalSnapshotWriter(downloadDirectory.toString(), this, options) {
            @Override
            public void close() throws IOException {
              close(/* keepDataOnError= */ true);
            }
          };
      try {
        if (writer.init(null)) {
          deleteIncompleteFiles(writer);
          return writer;
        }
      } catch (IOException e) {
        LOG.warn("Cannot resume the snapshot download in {}", downloadDirectory, e);
      }
    }
    return super.create(true);
  }

  private void deleteIncompleteFiles(SnapshotWriter writer) throws IOException {
    // After one file has failed, JRaft records the later ones as downloaded even if they fail too.
    for (String name : List.copyOf(writer.listFiles())) {
      String checksum = ((LocalFileMeta) writer.getFileMeta(name)).getChecksum();
      if (!checksum.endsWith(formatSizeSuffix(downloadDirectory.resolve(name)))) {
        writer.removeFile(name);
      }
    }
    for (Path file : MoreFiles.listFiles(downloadDirectory)) {
      String name = file.getFileName().toString();
      if (writer.getFileMeta(name) == null && !name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
        MoreFiles.deleteRecursively(file);
      }
    }
  }
}
