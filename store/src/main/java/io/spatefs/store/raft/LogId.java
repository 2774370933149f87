package io.spatefs.store.raft;

import io.spatefs.protocol.wire.SnapshotManifest;

/** Identifies a log entry. Of two logs, the one with the greater last id is newer. */
record LogId(long index, long term) implements Comparable<LogId> {
  static LogId fromPosition(SnapshotManifest.Position position) {
    return new LogId(position.getIndex(), position.getTerm());
  }

  @Override
  public int compareTo(LogId other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }
}
