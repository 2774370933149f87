package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.testing.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptedSourceChangeTest {
  @TempDir Path directory = Path.of("");

  private InputStream openSource(ExternalSource source) throws IOException {
    return StoredContents.openExtent(
        new DirectoryBlobStore(directory), 0, ExternalSources.createContent(source).getExtents(0));
  }

  @Test
  void editWithinTheTickOfAVerificationIsNotServed() throws IOException {
    Path file = Files.writeString(directory.resolve("source"), "bytes");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      // A store to a dirty page keeps the ctime, as a write within the same tick does.
      ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1).put(0, (byte) 'b');
      ExternalSource source =
          ExternalSources.addChecksum(ExternalSources.describeFile(file, false), DataSeeker.NONE)
              .toBuilder()
              .setCtimeNanos(1)
              .build();
      // Loads the classes, so that little time passes between the chmod and the verification.
      openSource(source).close();
      Files.setAttribute(file, "unix:mode", 0600);
      try (InputStream reader = openSource(source)) {
        mapping.put(0, (byte) 'B');
        assertThatThrownBy(reader::read).hasMessageContaining("has changed");
      }
    }
  }

  @Test
  @ExpectedFailure(
      "without a checksum, a chmod cannot be told from an edit whose mtime was restored")
  void sourceWithoutAChecksumStaysReadableAfterAChmod() throws IOException {
    ExternalSource current =
        ExternalSources.describeFile(
            Files.writeString(directory.resolve("source"), "bytes"), false);
    assertThat(openSource(current.toBuilder().setCtimeNanos(current.getCtimeNanos() - 1).build()))
        .hasContent("bytes");
  }

  @Test
  @ExpectedFailure("a blob of format 1 has no checksum, so its uploader can alter it")
  void alteredBlobOfFormat1IsReported() throws IOException {
    DirectoryBlobStore store = new DirectoryBlobStore(directory);
    store.initialize();
    Extent extent =
        Extent.newBuilder()
            .setLength(5)
            .setBlobKey(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]))
            .build();
    Files.writeString(store.getBlobPath(1, extent.getBlobKey()), "bytes");
    StoredContents.verifyExtent(store, 1, extent);
    Files.writeString(store.getBlobPath(1, extent.getBlobKey()), "other");
    assertThatThrownBy(() -> StoredContents.verifyExtent(store, 1, extent))
        .isInstanceOf(ContentException.class);
  }
}
