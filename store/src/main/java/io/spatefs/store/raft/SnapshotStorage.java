package io.spatefs.store.raft;

import io.spatefs.protocol.wire.SnapshotManifest;
import io.spatefs.protocol.wire.StoreMember;
import java.io.IOException;

/** The latest snapshot of a replica. Changes block, and run one at a time. */
interface SnapshotStorage {
  /** Returns a position with index 0 if there is no snapshot. */
  SnapshotManifest.Position getPosition();

  void saveSnapshot(SnapshotManifest.Position position, StateMachine.SnapshotWriter writer)
      throws IOException;

  /** Returns whether it has stored a snapshot of {@code source} at {@code minIndex} or later. */
  boolean downloadSnapshot(StoreMember source, long minIndex) throws IOException;

  void loadSnapshot(StateMachine stateMachine) throws IOException;
}
