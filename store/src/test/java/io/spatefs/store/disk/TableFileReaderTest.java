package io.spatefs.store.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileReaderTest {
  @TempDir private Path directory;

  @Test
  void findsAFlippedBitInEveryKindOfBlock() throws IOException {
    byte[] content;
    try (TableFileWriter writer = new TableFileWriter(0)) {
      for (int index = 100_000; index < 120_000; index++) {
        writer.addRow(ByteString.copyFromUtf8("key" + index), ByteString.copyFromUtf8("value"));
      }
      content = writer.finishFile().toByteArray();
    }
    Path file = directory.resolve("1.sst");
    TableFileReader.verifyFile(Files.write(file, content));

    for (int offset = 0; offset < content.length; offset += 997) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 4;
      Files.write(file, damaged);
      assertThatThrownBy(
              () -> TableFileReader.verifyFile(file), "offset %d of %d", offset, content.length)
          .hasMessageContaining(file.toString());
    }
  }
}
