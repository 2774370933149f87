package io.spatefs.store.raft;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.protocol.wire.RaftVote;
import io.spatefs.protocol.wire.SnapshotManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replica's durable state. {@code faultPoint} runs between the steps of each write. */
final class SimulatedDisk implements LogStorage, VoteStorage {
  /** {@code commands} has the data of each applied entry, by log index. */
  record Snapshot(SnapshotManifest.Position position, Map<Long, ByteString> commands) {}

  private final Workers.Action faultPoint;
  private final List<RaftEntry> entries = new ArrayList<>();
  private long firstIndex = 1;
  private RaftVote vote = RaftVote.getDefaultInstance();
  private Snapshot snapshot =
      new Snapshot(SnapshotManifest.Position.getDefaultInstance(), Map.of());

  SimulatedDisk(Workers.Action faultPoint) {
    this.faultPoint = faultPoint;
  }

  SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk(faultPoint);
    copy.entries.addAll(entries);
    copy.firstIndex = firstIndex;
    copy.vote = vote;
    copy.snapshot = snapshot;
    return copy;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  void writeSnapshot(Snapshot written) throws IOException {
    snapshot = written;
    faultPoint.run();
  }

  @Override
  public RaftVote readVote() {
    return vote;
  }

  @Override
  public void writeVote(RaftVote written) throws IOException {
    faultPoint.run();
    vote = written;
  }

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  @Override
  public long getLastLogIndex() {
    return firstIndex + entries.size() - 1;
  }

  @Override
  public List<RaftEntry> getBoundaryEntries() {
    return List.copyOf(entries);
  }

  @Override
  public @Nullable RaftEntry getEntry(long index) {
    return index < firstIndex || index > getLastLogIndex()
        ? null
        : entries.get((int) (index - firstIndex));
  }

  @Override
  public void appendEntries(List<RaftEntry> appended) throws IOException {
    for (RaftEntry entry : appended) {
      faultPoint.run();
      Verify.verify(entry.getIndex() == getLastLogIndex() + 1, "the log has a gap");
      entries.add(entry);
    }
  }

  /** Keeps up to two more entries, as a log of segments does. */
  @Override
  public void truncatePrefix(long firstIndexKept) {
    for (; firstIndex < firstIndexKept / 3 * 3; firstIndex++) {
      entries.removeFirst();
    }
  }

  @Override
  public void truncateSuffix(long lastIndexKept) throws IOException {
    while (!entries.isEmpty() && getLastLogIndex() > lastIndexKept) {
      faultPoint.run();
      entries.removeLast();
    }
  }

  @Override
  public void reset(long nextLogIndex) throws IOException {
    truncateSuffix(0);
    firstIndex = 1;
    faultPoint.run();
    firstIndex = nextLogIndex;
  }
}
