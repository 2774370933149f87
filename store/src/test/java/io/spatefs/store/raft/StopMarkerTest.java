package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.ReplicaStop;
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
    marker.writeMarker(ReplicaStop.newBuilder().setStartId(7).build());
    assertThat(marker.consumeMarker()).map(ReplicaStop::getStartId).contains(7L);
    assertThat(marker.consumeMarker()).isEmpty();

    marker.writeMarker(ReplicaStop.newBuilder().setStartId(7).build());
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
    assertThat(marker.consumeMarker()).isEmpty();

    Files.write(directory.resolve("stopped"), new byte[3]);
    assertThat(marker.consumeMarker()).isEmpty();
  }
}
