package io.spatefs.store.raft;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.spatefs.protocol.wire.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;

/** Checks the files of a snapshot. The manifest has a checksum of each that is not a table file. */
record SnapshotVerifier(FileCheck tableCheck) {
  /** Throws if a file does not match the checksums that it contains. */
  interface FileCheck {
    void verifyFile(Path file) throws IOException;
  }

  static boolean isTableFile(String name) {
    return name.endsWith(".sst");
  }

  /** Returns {@code manifest} with the checksums of the files in {@code directory}. */
  static SnapshotManifest addChecksums(Path directory, SnapshotManifest manifest)
      throws IOException {
    SnapshotManifest.Builder result = manifest.toBuilder();
    for (SnapshotManifest.File.Builder file : result.getFilesBuilderList()) {
      if (!isTableFile(file.getName()) && !file.getMetadata().hasChecksum()) {
        file.getMetadataBuilder().setChecksum(computeChecksum(directory.resolve(file.getName())));
      }
    }
    return result.build();
  }

  private static int computeChecksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt();
  }

  /** Throws if {@code file} does not have the content that {@code expected} describes. */
  void verifyFile(Path file, SnapshotManifest.File expected) throws IOException {
    if (isTableFile(expected.getName())) {
      tableCheck.verifyFile(file);
    } else if (expected.getMetadata().hasChecksum()
        && expected.getMetadata().getChecksum() != computeChecksum(file)) {
      throw new IOException(file + " is corrupt: it has a wrong checksum");
    }
  }
}
