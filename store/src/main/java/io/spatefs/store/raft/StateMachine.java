package io.spatefs.store.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that a Raft log replicates. Its methods run one at a time, off the loop. */
public interface StateMachine {
  /** {@code proposal} is the one that this replica made for the entry, if any. */
  void applyEntry(long index, ByteString data, @Nullable Proposal proposal) throws IOException;

  /** The shard was salvaged after the last applied entry, so later commits may have been lost. */
  default void applySalvage(long salvageNumber) {}

  /** Fixes the state after the last applied entry. The result runs while later ones are applied. */
  SnapshotWriter prepareSnapshot(long index);

  /** Replaces the state by that of the snapshot at {@code index}. */
  void loadSnapshot(long index, List<Path> files) throws IOException;

  /** Writes the files of one snapshot. */
  interface SnapshotWriter {
    /** Returns an id that, with its name, identifies the content of each table file. */
    String writeFiles(Path directory) throws IOException;
  }
}
