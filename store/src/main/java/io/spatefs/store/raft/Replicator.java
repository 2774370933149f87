package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftEntry;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.store.disk.DiskMonitor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends a leader's log to one follower, without waiting for each acknowledgement. A lost message
 * makes the follower reject the next one. The replicator then probes for their last common entry.
 */
final class Replicator {
  /** Votes and other shards share the connection, so little may be queued ahead of them. */
  private static final int MAX_INFLIGHT_BYTES = 3 << 20;

  /** A slow follower gets fewer, larger messages. */
  private static final int MAX_INFLIGHT_MESSAGES = 16;

  private static final long STALL_TICKS = DiskMonitor.STALL_TIMEOUT.dividedBy(Timing.TICK);

  private record SentBatch(long lastIndex, int byteCount) {}

  private final RaftLog log;
  private final Workers workers;
  private final Timing timing;
  private final Consumer<RaftMessage.Append.Builder> sender;
  private final Deque<SentBatch> inflightBatches = new ArrayDeque<>();
  private long inflightBytes;
  private long sentIndex;
  private long matchIndex;
  private boolean probing;
  private boolean reading;
  private boolean closed;
  private int ticksSinceRequest;
  private int ticksSinceResponse;
  private long ticksSinceProgress;

  Replicator(
      RaftLog log, Workers workers, Timing timing, Consumer<RaftMessage.Append.Builder> sender) {
    this.log = log;
    this.workers = workers;
    this.timing = timing;
    this.sender = sender;
    sentIndex = log.getLastIndex();
  }

  /** Returns the index up to which the follower has synced the leader's log. */
  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns the index up to which this replicator does not need the log's cache. */
  long getReleasableIndex() {
    return probing || !hasRespondedWithin(timing.getElectionTicks()) ? Long.MAX_VALUE : sentIndex;
  }

  boolean hasRespondedWithin(int tickCount) {
    return ticksSinceResponse < tickCount;
  }

  /** Returns whether the follower does not answer, or lacks entries and syncs none. */
  boolean isStalled() {
    return !hasRespondedWithin(timing.getLeaseTicks()) || ticksSinceProgress > STALL_TICKS;
  }

  /** {@code commitIndexChanged} tells whether the follower may have entries to apply. */
  void handleTick(boolean commitIndexChanged, boolean transmitting) {
    ticksSinceResponse =
        Math.min(ticksSinceResponse + (transmitting ? 0 : 1), timing.getLeaseTicks());
    boolean upToDate = matchIndex == log.getLastIndex();
    ticksSinceProgress = upToDate ? 0 : ticksSinceProgress + 1;
    if (++ticksSinceRequest >= (upToDate ? timing.getElectionTicks() / 2 : Timing.RETRY_TICKS)
        || (upToDate && commitIndexChanged)) {
      sendAppend(List.of());
    }
  }

  void sendEntries() {
    while (!probing
        && !reading
        && sentIndex < log.getLastIndex()
        && inflightBatches.size() < MAX_INFLIGHT_MESSAGES
        && inflightBytes < MAX_INFLIGHT_BYTES) {
      List<RaftEntry> entries = log.getCachedEntries(sentIndex + 1, log.getLastIndex());
      if (entries.isEmpty() && sentIndex >= log.getBaseIndex()) {
        readEntries();
      } else {
        sendAppend(entries);
      }
    }
  }

  private void readEntries() {
    long previousIndex = sentIndex;
    reading = true;
    workers.callTask(
        Workers.Kind.LOG_READ,
        log.prepareRead(previousIndex + 1, log.getLastIndex()),
        entries -> {
          reading = false;
          if (!closed && !probing) {
            if (sentIndex == previousIndex) {
              sendAppend(entries);
            }
            sendEntries();
          }
        });
  }

  private void sendAppend(List<RaftEntry> entries) {
    if (sentIndex < log.getBaseIndex()) {
      startProbe(sentIndex);
      return;
    }
    ticksSinceRequest = 0;
    sender.accept(
        RaftMessage.Append.newBuilder()
            .setPreviousIndex(sentIndex)
            .setPreviousTerm(log.getTerm(sentIndex))
            .setCompacted(sentIndex == log.getBaseIndex())
            .addAllEntries(entries));
    if (!entries.isEmpty()) {
      sentIndex += entries.size();
      int byteCount = entries.stream().mapToInt(RaftEntry::getSerializedSize).sum();
      inflightBatches.add(new SentBatch(sentIndex, byteCount));
      inflightBytes += byteCount;
    }
  }

  private void startProbe(long previousIndex) {
    probing = true;
    sentIndex = Math.clamp(previousIndex, log.getBaseIndex(), log.getLastIndex());
    inflightBatches.clear();
    inflightBytes = 0;
    sendAppend(List.of());
  }

  void handleResult(RaftMessage.AppendResult result) {
    ticksSinceResponse = 0;
    boolean answersProbe = probing && result.getPreviousIndex() == sentIndex;
    if (result.getAccepted()) {
      probing &= !answersProbe;
      ticksSinceProgress = result.getIndex() > matchIndex ? 0 : ticksSinceProgress;
      matchIndex = Math.max(matchIndex, result.getIndex());
      while (!inflightBatches.isEmpty() && inflightBatches.element().lastIndex <= matchIndex) {
        inflightBytes -= inflightBatches.remove().byteCount;
      }
      sendEntries();
      return;
    }
    // A follower that has returned with an old disk no longer has what it acknowledged.
    matchIndex = Math.min(matchIndex, result.getIndex());
    boolean needsSnapshot = sentIndex == log.getBaseIndex() && result.getIndex() <= sentIndex;
    boolean isAhead = result.getIndex() > log.getLastIndex();
    if (!probing || (answersProbe && !needsSnapshot && !isAhead)) {
      startProbe(result.getIndex());
    }
  }

  void close() {
    closed = true;
  }
}
