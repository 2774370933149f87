package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.ExtentPages;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExtentReaderTest {
  /** fsck prints this message, and the operator needs the range to write it back. */
  @Test
  void errorOfALostExtentNamesItsRange(@TempDir Path directory) throws IOException {
    DirectoryBlobStore store = new DirectoryBlobStore(directory);
    store.initialize();
    assertThatThrownBy(
            () -> ExtentReader.openBlob(store, 1, ExtentPages.createMissingExtent(10, 30)))
        .hasMessageContaining("[10, 30)");
  }
}
