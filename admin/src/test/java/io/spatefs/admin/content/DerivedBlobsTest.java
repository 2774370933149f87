package io.spatefs.admin.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.wire.Extent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DerivedBlobsTest {
  @Test
  void failedRepeatKeepsTheCompleteBlob(@TempDir Path directory) throws IOException {
    DirectoryBlobStore store = new DirectoryBlobStore(directory);
    store.initialize();
    DerivedBlobs blobs = new DerivedBlobs(store, DerivedBlobs.generateSeed());
    Extent extent =
        blobs
            .writeBlob(
                7,
                ByteString.EMPTY,
                visitor -> visitor.visitRun(0, StandardCharsets.UTF_8.encode("bytes")))
            .getFirst();

    assertThatThrownBy(
            () ->
                blobs.writeBlob(
                    7,
                    ByteString.EMPTY,
                    _ -> {
                      throw new IOException("the source is gone");
                    }))
        .hasMessage("the source is gone");

    assertThat(StoredContents.openExtent(store, 7, extent)).hasContent("bytes");
  }

  @Test
  void ownerFindsTheBlobOfAKilledCommandWithoutItsSeed(@TempDir Path directory) throws IOException {
    DirectoryBlobStore store = new DirectoryBlobStore(directory);
    store.initialize();
    // A killed command does not close its blob.
    store.createReplacement(7, DerivedBlobs.generateSeed().substring(0, 16));
    assertThat(store.hasBlobs()).isTrue();
    store.deleteTemporaryBlobs();
    assertThat(store.hasBlobs()).isFalse();
  }
}
