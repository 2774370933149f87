package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftVote;
import io.spatefs.store.disk.DirectFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stores a replica's term and vote in {@code directory}, which must exist. */
record VoteFile(Path directory) implements VoteStorage {
  private static final String NO_CANDIDATE = "0.0.0.0:0";

  Path getFile() {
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

  /** Returns the size of the file, which a replica that has never voted lacks. */
  long verifyFile() throws IOException {
    long byteCount = Files.notExists(getFile()) ? 0 : DirectFiles.verifyCachedCopy(getFile());
    readVote();
    return byteCount;
  }

  @Override
  public void writeVote(RaftVote vote) throws IOException {
    MessageFile.writeMessage(getFile(), vote);
  }
}
