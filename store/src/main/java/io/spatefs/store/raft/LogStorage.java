package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftEntry;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A durable Raft log. A change is synced when it returns. One thread writes; any may read. */
interface LogStorage {
  long getFirstLogIndex();

  long getLastLogIndex();

  /** Returns the configuration entries and each term's first entry, as of the log's opening. */
  List<RaftEntry> getBoundaryEntries();

  /** Returns null if the log does not have {@code index}. */
  @Nullable RaftEntry getEntry(long index) throws IOException;

  void appendEntries(List<RaftEntry> entries) throws IOException;

  /** May keep earlier entries too. */
  void truncatePrefix(long firstIndexKept) throws IOException;

  void truncateSuffix(long lastIndexKept) throws IOException;

  /** Removes all entries. */
  void reset(long nextLogIndex) throws IOException;
}
