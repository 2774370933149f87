package io.spatefs.store.raft;

import com.google.common.base.Preconditions;
import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.protocol.wire.RaftVote;
import io.spatefs.protocol.wire.ReplicaStatus;
import io.spatefs.protocol.wire.StoreMember;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log and vote as its loop sees them. A change takes effect at once, and reaches the
 * disk later, in order. Whatever promises a change to a peer must wait in {@link #runAfterSync}.
 */
final class RaftLog {
  private static final int MAX_CACHED_BYTES = 32 << 20;
  private static final int MAX_READ_BYTES = 512 << 10;

  private final LogStorage storage;
  private final VoteStorage voteStorage;
  private final Workers workers;
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Configuration> configurations = new TreeMap<>();

  /** A suffix of the log that has at least the unsynced entries. */
  private final NavigableMap<Long, RaftEntry> cachedEntries = new TreeMap<>();

  private RaftVote vote;

  /** Entries up to this index are committed and cannot be read. Its term is still known. */
  private long baseIndex;

  private long lastIndex;
  private long syncedIndex;
  private long cachedBytes;
  private WriteGroup queuedWrites = new WriteGroup();
  private @Nullable WriteGroup runningWrites;

  /** Changes that share one hand-off to the writing thread. Adjacent appends share a sync. */
  private static final class WriteGroup {
    final List<Workers.Action> actions = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();

    /** The entries of the last action, if that is an append. */
    @Nullable List<RaftEntry> openAppend;

    /** After the actions, the disk equals the log up to this index. */
    long syncedIndex;
  }

  /** Blocks. {@code configuration} is the one at {@code snapshot}. */
  RaftLog(
      LogStorage storage,
      VoteStorage voteStorage,
      Workers workers,
      LogId snapshot,
      Configuration configuration)
      throws IOException {
    this.storage = storage;
    this.voteStorage = voteStorage;
    this.workers = workers;
    vote = voteStorage.readVote();
    long firstIndex = storage.getFirstLogIndex();
    if (firstIndex > snapshot.index() + 1) {
      throw new IOException(
          "the log starts at index %d, but the snapshot ends at %d"
              .formatted(firstIndex, snapshot.index()));
    }
    baseIndex = Math.min(firstIndex, snapshot.index());
    lastIndex = storage.getLastLogIndex();
    syncedIndex = lastIndex;
    if (firstIndex > snapshot.index()) {
      termsByFirstIndex.put(baseIndex, snapshot.term());
    }
    storage.getBoundaryEntries().forEach(this::indexEntry);
    configurations.put(snapshot.index(), configuration);
    // A crash can come between storing a snapshot and writing the log up to it.
    if (!contains(snapshot)) {
      storage.reset(snapshot.index() + 1);
      clearEntries(snapshot, configuration);
      syncedIndex = lastIndex;
    }
  }

  RaftVote getVote() {
    return vote;
  }

  void setVote(long term, String candidate) {
    RaftVote changed = RaftVote.newBuilder().setTerm(term).setCandidate(candidate).build();
    vote = changed;
    queueWrite(() -> voteStorage.writeVote(changed));
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  LogId getLastId() {
    return new LogId(lastIndex, getTerm(lastIndex));
  }

  /** Returns -1 if {@code index} is outside the log. */
  long getTerm(long index) {
    return index < baseIndex || index > lastIndex
        ? -1
        : termsByFirstIndex.floorEntry(index).getValue();
  }

  boolean contains(LogId id) {
    return getTerm(id.index()) == id.term();
  }

  /** Returns the newest configuration, which is in effect whether or not it is committed. */
  Configuration getConfiguration() {
    return getConfiguration(lastIndex);
  }

  /** {@code index} must not precede the latest snapshot. */
  Configuration getConfiguration(long index) {
    return configurations.floorEntry(index).getValue();
  }

  /** Returns the term, the last entry and the newest configuration. */
  ReplicaStatus.Builder getStatus() {
    Configuration configuration = getConfiguration();
    return ReplicaStatus.newBuilder()
        .setTerm(vote.getTerm())
        .setLastLogTerm(getTerm(lastIndex))
        .setLastLogIndex(lastIndex)
        .setConfigurationIndex(configuration.index())
        .addAllVoters(configuration.voters())
        .addAllOldVoters(configuration.oldVoters());
  }

  /** Replaces the newest configuration, in memory only. */
  void overrideVoters(List<StoreMember> voters) {
    configurations.put(lastIndex, new Configuration(lastIndex, voters, List.of()));
  }

  /** Returns whether the disk is so far behind that no entry should be appended. */
  boolean isBacklogged() {
    releaseEntries(0);
    return cachedBytes > MAX_CACHED_BYTES;
  }

  void appendEntry(RaftEntry entry) {
    Preconditions.checkArgument(entry.getIndex() == lastIndex + 1);
    lastIndex++;
    indexEntry(entry);
    cachedEntries.put(lastIndex, entry);
    cachedBytes += entry.getSerializedSize();
    if (queuedWrites.openAppend == null) {
      List<RaftEntry> entries = new ArrayList<>();
      queueWrite(() -> storage.appendEntries(entries));
      queuedWrites.openAppend = entries;
    }
    queuedWrites.openAppend.add(entry);
  }

  private void indexEntry(RaftEntry entry) {
    if (termsByFirstIndex.isEmpty()
        || termsByFirstIndex.lastEntry().getValue() != entry.getTerm()) {
      termsByFirstIndex.put(entry.getIndex(), entry.getTerm());
    }
    if (entry.getType() == RaftEntry.Type.CONFIGURATION) {
      configurations.put(
          entry.getIndex(),
          Configuration.parse(entry.getIndex(), entry.getVotersList(), entry.getOldVotersList()));
    }
  }

  void truncateSuffix(long lastIndexKept) {
    lastIndex = lastIndexKept;
    termsByFirstIndex.tailMap(lastIndexKept, false).clear();
    configurations.tailMap(lastIndexKept, false).clear();
    while (!cachedEntries.isEmpty() && cachedEntries.lastKey() > lastIndexKept) {
      cachedBytes -= cachedEntries.pollLastEntry().getValue().getSerializedSize();
    }
    limitSyncedIndex(lastIndexKept);
    queueWrite(() -> storage.truncateSuffix(lastIndexKept));
  }

  /** Discards the entries before {@code index}, which a stored snapshot must include. */
  void truncatePrefix(long index) {
    if (index > baseIndex) {
      baseIndex = index;
      termsByFirstIndex.headMap(termsByFirstIndex.floorKey(index)).clear();
      configurations.headMap(configurations.floorKey(index)).clear();
      queueWrite(() -> storage.truncatePrefix(index));
    }
  }

  /** Discards all entries, and continues after {@code snapshot}, which must be stored. */
  void reset(LogId snapshot, Configuration configuration) {
    clearEntries(snapshot, configuration);
    limitSyncedIndex(snapshot.index());
    queueWrite(() -> storage.reset(snapshot.index() + 1));
  }

  private void clearEntries(LogId snapshot, Configuration configuration) {
    baseIndex = snapshot.index();
    lastIndex = baseIndex;
    termsByFirstIndex.clear();
    termsByFirstIndex.put(baseIndex, snapshot.term());
    configurations.clear();
    configurations.put(baseIndex, configuration);
    cachedEntries.clear();
    cachedBytes = 0;
  }

  private void limitSyncedIndex(long maxIndex) {
    syncedIndex = Math.min(syncedIndex, maxIndex);
    if (runningWrites != null) {
      runningWrites.syncedIndex = Math.min(runningWrites.syncedIndex, maxIndex);
    }
  }

  /** Evicts synced entries up to {@code index}, and later ones while the cache is too large. */
  void releaseEntries(long index) {
    while (!cachedEntries.isEmpty()
        && cachedEntries.firstKey() <= syncedIndex
        && (cachedEntries.firstKey() <= index || cachedBytes > MAX_CACHED_BYTES)) {
      cachedBytes -= cachedEntries.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  /** Returns a bounded prefix of the range, which is empty unless {@code firstIndex} is cached. */
  List<RaftEntry> getCachedEntries(long firstIndex, long maxIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    if (cachedEntries.containsKey(firstIndex)) {
      int byteCount = 0;
      for (RaftEntry entry : cachedEntries.subMap(firstIndex, maxIndex + 1).values()) {
        entries.add(entry);
        byteCount += entry.getSerializedSize();
        if (byteCount >= MAX_READ_BYTES) {
          break;
        }
      }
    }
    return entries;
  }

  /**
   * Returns a task that reads a bounded prefix of the range, which is empty if it was discarded
   * meanwhile. The result is invalid if {@link #truncateSuffix} has reached the range meanwhile.
   */
  Callable<List<RaftEntry>> prepareRead(long firstIndex, long maxIndex) {
    List<RaftEntry> cached = getCachedEntries(firstIndex, maxIndex);
    long maxStoredIndex = Math.min(maxIndex, syncedIndex);
    return () -> cached.isEmpty() ? readEntries(firstIndex, maxStoredIndex) : cached;
  }

  private List<RaftEntry> readEntries(long firstIndex, long maxIndex) throws IOException {
    List<RaftEntry> entries = new ArrayList<>();
    int byteCount = 0;
    for (long index = firstIndex; index <= maxIndex && byteCount < MAX_READ_BYTES; index++) {
      RaftEntry entry = storage.getEntry(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += entry.getSerializedSize();
    }
    return entries;
  }

  /** Runs {@code callback} once all changes so far are durable, inline if they already are. */
  void runAfterSync(Runnable callback) {
    if (!queuedWrites.actions.isEmpty()) {
      queuedWrites.callbacks.add(callback);
      startWrites();
    } else if (runningWrites != null) {
      runningWrites.callbacks.add(callback);
    } else {
      callback.run();
    }
  }

  private void queueWrite(Workers.Action action) {
    queuedWrites.actions.add(action);
    queuedWrites.openAppend = null;
  }

  /** Starts to write the changes that no callback waits for. */
  void startWrites() {
    if (runningWrites != null || queuedWrites.actions.isEmpty()) {
      return;
    }
    WriteGroup group = queuedWrites;
    group.syncedIndex = lastIndex;
    runningWrites = group;
    queuedWrites = new WriteGroup();
    workers.runAction(
        Workers.Kind.LOG_WRITE,
        () -> {
          for (Workers.Action action : group.actions) {
            action.run();
          }
        },
        () -> {
          syncedIndex = group.syncedIndex;
          runningWrites = null;
          startWrites();
          group.callbacks.forEach(Runnable::run);
        });
  }
}
