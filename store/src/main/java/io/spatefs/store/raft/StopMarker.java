package io.spatefs.store.raft;

import io.spatefs.protocol.wire.ReplicaStop;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that a replica leaves when its node stops cleanly. It shows that the disk has everything
 * of one start of the node. Only a peer can tell whether that start was the last.
 */
record StopMarker(Path shardDirectory) {
  private Path getFile() {
    return shardDirectory.resolve("stopped");
  }

  void writeMarker(ReplicaStop stop) throws IOException {
    DurableFiles.replaceFile(getFile(), stop.toByteArray());
  }

  /**
   * Deletes the marker and returns its start id. Returns 0 if there is none, or if it does not have
   * the loaded {@code term} and {@code lastLogIndex}, as in a copy that was made during the stop.
   */
  long consumeMarker(long term, long lastLogIndex) throws IOException {
    if (!Files.exists(getFile())) {
      return 0;
    }
    byte[] content = Files.readAllBytes(getFile());
    Files.delete(getFile());
    ReplicaStop stop = ReplicaStop.parseFrom(content);
    return stop.getTerm() == term && stop.getLastLogIndex() == lastLogIndex ? stop.getStartId() : 0;
  }
}
