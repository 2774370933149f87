package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogSegmentTest {
  private static final byte[] PREFIX = {1, 2, 3, 4, 5, 6};

  @TempDir private Path directory;

  @Test
  void findsARecordAfterADamagedOneAcrossAChunkBoundary() throws IOException {
    for (int gapBytes = 0; gapBytes < 20; gapBytes++) {
      Path file;
      try (LogSegment segment = LogSegment.create(Files.createFile(directory.resolve("new")), 1)) {
        ByteString first = ByteString.copyFrom(new byte[LogSegment.LOAD_CHUNK_BYTES - gapBytes]);
        segment.appendRecords(List.of(first, ByteString.copyFrom(PREFIX)), ByteBuffer.allocate(0));
        file = segment.getFile();
      }
      try (var output = new RandomAccessFile(file.toFile(), "rw")) {
        output.seek(100);
        output.write(1);
      }

      try (LogSegment segment = LogSegment.load(file, _ -> {})) {
        assertThat(segment.hasRecordAfterEnd(PREFIX)).as("gapBytes %d", gapBytes).isTrue();
      }
    }
  }
}
