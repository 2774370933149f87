package io.spatefs.namenode.removal;

import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.SubtreeChange;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A directory whose recursive delete is being checked, at the owner of its entry (D2).
 *
 * <p>The entry has a watch id, which makes every writer below it announce its change here before it
 * decides. An announcement counts only under the id that it got. A round writes a new id, and then
 * the checks visit what was announced under the old one. A check passes when it has visited all,
 * and nothing has been announced that concerns it. Readers never wait. To make checks end, writers
 * that would prolong one wait for a part of each round.
 */
public final class WatchedSubtree {
  private static final Duration FIRST_HOLD = Duration.ofMillis(30);

  /** Longer holds end a check even if a round takes longer than expected. */
  private static final Duration HOLD_INCREMENT = Duration.ofMillis(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration WAKE_INTERVAL = Duration.ofSeconds(1);

  /** Longer than a client waits between two attempts. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final PeerClient peers;
  private final PartitionRequest watchRequest;
  private final Runnable onClose;
  private final Map<Principal, RemovalCheck> checks = new LinkedHashMap<>();
  private final WaitList deletes = new WaitList();
  private final WaitList writers = new WaitList();
  private Phase phase = Phase.OPEN;
  private long watchId;
  private boolean roundRequested;
  private int roundCount;

  private enum Phase {
    /** A round may start. */
    OPEN,
    /** Announcements that concern a check wait. */
    HOLDING,
    /** The writers that waited get time to decide before the watch id changes again. */
    RECOVERING,
    CLOSED
  }

  /**
   * {@code watchRequest} makes the entry's owner call {@link #beginRound}, or clear the watch id.
   */
  public WatchedSubtree(
      EventLoop loop, PeerClient peers, PartitionRequest watchRequest, Runnable onClose) {
    this.loop = loop;
    this.peers = peers;
    this.watchRequest = watchRequest;
    this.onClose = onClose;
    loop.schedule(WAKE_INTERVAL, this::expireChecks);
  }

  /**
   * Returns whether {@code entry} has been watched from here without a gap. A rename removes the
   * watch id, so writers may have been silent if the entry has left its name and returned.
   */
  public boolean isWatching(EntryRow entry) {
    return watchId == 0 || entry.getWatchId() == watchId;
  }

  /** Returns the check for {@code remover}, and starts it if necessary. */
  public RemovalCheck joinCheck(Principal remover) {
    RemovalCheck check =
        checks.computeIfAbsent(
            remover,
            _ -> new RemovalCheck(loop, peers, new RemovalRules(remover), this::onProgress));
    check.lastUseNanos = loop.getMonotonicNanos();
    startRoundIfNeeded();
    return check;
  }

  /** Ends {@code check}, whose obstacle has been proven. */
  public void endCheck(RemovalCheck check) {
    if (checks.values().remove(check)) {
      check.cancel();
      deletes.wakeAll();
      if (checks.isEmpty()) {
        close();
      }
    }
  }

  /** Returns the list that is woken when a check may have a result. */
  public WaitList getDeleteQueue() {
    return deletes;
  }

  /** Records {@code change} and returns null, or returns the list in which its writer must wait. */
  public @Nullable WaitList announce(SubtreeChange change) {
    AnnouncedChange announced = AnnouncedChange.decode(change);
    if (phase == Phase.HOLDING
        && checks.values().stream().anyMatch(check -> !check.findSuspects(announced).isEmpty())) {
      return writers;
    }
    checks.values().forEach(check -> check.recordChange(announced));
    startRoundIfNeeded();
    return null;
  }

  public boolean isRoundRequested() {
    return roundRequested;
  }

  /**
   * Called when the entry has been written with a new watch id, so that all its copies are gone.
   */
  public void beginRound(EntryRow entry) {
    roundRequested = false;
    watchId = entry.getWatchId();
    checks.values().forEach(check -> check.beginRound(entry));
  }

  /** Stops all checks, and has the watch id removed if the entry still exists. */
  public void close() {
    if (phase != Phase.CLOSED) {
      phase = Phase.CLOSED;
      roundRequested = false;
      checks.values().forEach(RemovalCheck::cancel);
      checks.clear();
      deletes.wakeAll();
      writers.wakeAll();
      onClose.run();
      // Sent once: if it is lost, the next announcement removes the id.
      peers.call(watchRequest.toBuilder(), _ -> {});
    }
  }

  private void onProgress() {
    startRoundIfNeeded();
    if (checks.values().stream()
        .anyMatch(check -> check.hasPassed() || check.findObstacle() != null)) {
      deletes.wakeAll();
    }
  }

  private void startRoundIfNeeded() {
    if (phase != Phase.OPEN
        || roundRequested
        || checks.values().stream().noneMatch(RemovalCheck::needsRound)) {
      return;
    }
    roundRequested = true;
    requestRound();
    // Nothing is announced before the first round, so that need not hold writers.
    if (watchId != 0) {
      Duration hold = FIRST_HOLD.plus(HOLD_INCREMENT.multipliedBy(roundCount++));
      phase = Phase.HOLDING;
      scheduleTransition(
          hold,
          Phase.RECOVERING,
          () -> {
            writers.wakeAll();
            scheduleTransition(hold, Phase.OPEN, this::startRoundIfNeeded);
          });
    }
  }

  private void scheduleTransition(Duration delay, Phase next, Runnable action) {
    loop.schedule(
        delay,
        () -> {
          if (phase != Phase.CLOSED) {
            phase = next;
            action.run();
          }
        });
  }

  private void requestRound() {
    if (roundRequested) {
      peers.call(watchRequest.toBuilder(), _ -> loop.schedule(RETRY_DELAY, this::requestRound));
    }
  }

  /** A delete that still waits joins its check again when it is woken. */
  private void expireChecks() {
    long nowNanos = loop.getMonotonicNanos();
    for (RemovalCheck check : List.copyOf(checks.values())) {
      if (nowNanos - check.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
        endCheck(check);
      }
    }
    if (phase != Phase.CLOSED) {
      deletes.wakeAll();
      loop.schedule(WAKE_INTERVAL, this::expireChecks);
    }
  }
}
