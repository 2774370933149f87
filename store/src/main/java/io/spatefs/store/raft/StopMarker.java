package io.spatefs.store.raft;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.protocol.wire.ReplicaStop;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The file that a replica leaves when its node stops cleanly. It shows that the disk has everything
 * of one start of the node. Only a peer can tell whether that start was the last.
 *
 * <p>It holds the start id and a fingerprint of the closed vote and log, which a copy that was made
 * during the stop does not match.
 */
record StopMarker(Path shardDirectory) {
  private Path getFile() {
    return shardDirectory.resolve("stopped");
  }

  void writeMarker(ReplicaStop stop) throws IOException {
    DurableFiles.replaceFile(
        getFile(), stop.toBuilder().setFingerprint(computeFingerprint()).build().toByteArray());
  }

  /** Deletes the marker, and returns it if it is valid. Call it before the log is opened. */
  Optional<ReplicaStop> consumeMarker() throws IOException {
    if (!Files.exists(getFile())) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(getFile());
    Files.delete(getFile());
    try {
      ReplicaStop stop = ReplicaStop.parseFrom(content);
      return stop.getFingerprint() == computeFingerprint() ? Optional.of(stop) : Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  private long computeFingerprint() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    for (String name : List.of("vote", "log")) {
      for (Path file : new TreeSet<>(MoreFiles.listFiles(shardDirectory.resolve(name)))) {
        hasher
            .putString(
                file.getFileName() + " " + Files.getLastModifiedTime(file), StandardCharsets.UTF_8)
            .putLong(Files.size(file));
      }
    }
    return hasher.hash().asLong();
  }
}
