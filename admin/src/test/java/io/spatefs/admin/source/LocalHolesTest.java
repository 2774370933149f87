package io.spatefs.admin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LocalHolesTest {
  private static final long DATA_OFFSET = (1L << 39) + 5;

  @Test
  @Timeout(30)
  void readsAndChecksOfASparseSourceSkipItsHoles(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("source");
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(1L << 40);
      output.seek(DATA_OFFSET);
      output.writeBytes("bytes");
      Extent.Builder builder =
          ExternalSources.createChecksummedExtent(
              ExternalSources.describeFile(file, false), LocalHoles::findData)
              .toBuilder();
      // One segment, as an earlier version recorded it, and a changed ctime.
      builder.clearChecksums().getSourceBuilder().setCtimeNanos(1);
      Extent extent = builder.build();
      DirectoryBlobStore store = new DirectoryBlobStore(directory);

      Extent data = ExtentMap.slice(extent, DATA_OFFSET, DATA_OFFSET + 5);
      assertThat(StoredContents.openExtent(store, 0, data)).hasContent("bytes");
      StoredContents.checkExtent(store, 0, extent);
      StoredContents.verifyExtent(store, 0, extent);

      FileTime mtime = Files.getLastModifiedTime(file);
      output.seek(0);
      output.write(1);
      Files.setLastModifiedTime(file, mtime);
      assertThatThrownBy(() -> StoredContents.verifyExtent(store, 0, extent))
          .hasMessageContaining("checksum differs");
    }
  }
}
