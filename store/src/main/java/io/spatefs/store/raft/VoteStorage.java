package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftVote;
import java.io.IOException;

/** A replica's durable term and vote. */
interface VoteStorage {
  RaftVote readVote() throws IOException;

  void writeVote(RaftVote vote) throws IOException;
}
