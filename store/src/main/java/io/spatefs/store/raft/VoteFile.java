package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftVote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stores a replica's term and vote in {@code directory}, which must exist. */
record VoteFile(Path directory) implements VoteStorage {
  private static final String NO_CANDIDATE = "0.0.0.0:0";

  private Path getFile() {
    return directory.resolve("raft_meta");
  }

  @Override
  public RaftVote readVote() throws IOException {
    if (Files.notExists(getFile())) {
      return RaftVote.getDefaultInstance();
    }
    RaftVote vote = MessageFile.readMessage(getFile(), RaftVote.parser());
    return vote.getCandidate().equals(NO_CANDIDATE)
        ? vote.toBuilder().clearCandidate().build()
        : vote;
  }

  @Override
  public void writeVote(RaftVote vote) throws IOException {
    MessageFile.writeMessage(getFile(), vote);
  }
}
