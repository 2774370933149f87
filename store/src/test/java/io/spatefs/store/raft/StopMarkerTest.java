package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopMarkerTest {
  @Test
  void countsOnceAndOnlyWithTheFilesOfItsStop(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("vote"));
    Path segment = Files.createFile(Files.createDirectory(directory.resolve("log")).resolve("1"));
    StopMarker marker = new StopMarker(directory);
    marker.writeMarker(7);
    assertThat(marker.consumeMarker()).isEqualTo(7);
    assertThat(marker.consumeMarker()).isZero();

    marker.writeMarker(7);
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
    assertThat(marker.consumeMarker()).isZero();

    Files.write(directory.resolve("stopped"), new byte[3]);
    assertThat(marker.consumeMarker()).isZero();
  }
}
