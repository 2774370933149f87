package io.spatefs.namenode.removal;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ObstacleProof;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.SubtreeChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whether one user may remove a {@link WatchedSubtree} that keeps changing. All of that user's
 * deletes of the subtree share it, and it outlives their attempts.
 */
public final class RemovalCheck {
  /** A proof also fails if an ancestor of the obstacle moves just before it. */
  private static final int MAX_FAILED_PROOF_COUNT = 8;

  private static final int MAX_MOVE_COUNT = 100_000;

  /** A chown of a linked file waits for this long at most, well below {@code client.deadline}. */
  private static final Duration MAX_ROOT_WATCH_HOLD = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final PeerClient peers;
  private final RemovalRules rules;
  private final Runnable onProgress;

  /** Announced under the current watch id, and so perhaps not changed yet. */
  private final Map<EntryRow, SubtreeNode> suspects = new LinkedHashMap<>();

  /** By id, the latest destination of each directory that was announced to move. */
  private final Map<Long, SubtreeNode> moves = new HashMap<>();

  /** Directories that were visited after a move, and have stayed in the subtree since. */
  private final Set<Long> revisitedIds = new HashSet<>();

  private SubtreeVisit visit;
  private boolean awaitsFirstRound = true;
  private boolean movesForgotten;
  private long visitedRootWatchId;
  private long visitStartNanos;

  /** Fixed once computed, because an equal request must find the earlier reply. */
  private @Nullable Duration rootWatchHold;

  long lastUseNanos;

  /** Proofs whose replies no delete has consumed. An abandoned one ends with the idle check. */
  private int pendingProofCount;

  RemovalCheck(EventLoop loop, PeerClient peers, RemovalRules rules, Runnable onProgress) {
    this.loop = loop;
    this.peers = peers;
    this.rules = rules;
    this.onProgress = onProgress;
    this.visit = new SubtreeVisit(loop, peers, rules, onProgress);
    this.visitStartNanos = loop.getMonotonicNanos();
  }

  /** Returns whether the subtree is removable, and stays so until the next announcement. */
  public boolean hasPassed() {
    return visit.isFinished() && !needsRound();
  }

  public @Nullable Obstacle findObstacle() {
    return visit.findObstacle();
  }

  /** Returns the links whose inodes must still be the user's. A chown of those is not announced. */
  public List<EntryRow> listOwnedLinks() {
    return visit.listOwnedLinks();
  }

  /** Returns whether the links are too many for {@link #listOwnedLinks} to have them all. */
  public boolean hasUnlistedLinks() {
    return visit.hasUnlistedLinks();
  }

  /** Returns the time to allow for repeating the visit that has passed: twice its duration. */
  public Duration getRootWatchHold() {
    if (rootWatchHold == null) {
      long visitNanos = loop.getMonotonicNanos() - visitStartNanos;
      rootWatchHold = Duration.ofNanos(Math.min(2 * visitNanos, MAX_ROOT_WATCH_HOLD.toNanos()));
    }
    return rootWatchHold;
  }

  /** Starts the visit again unless it began after the root got {@code rootWatchId} (D4). */
  public void requireVisitUnder(long rootWatchId) {
    if (visitedRootWatchId != rootWatchId) {
      visitedRootWatchId = rootWatchId;
      restart();
      onProgress.run();
    }
  }

  /** Continues after the inode of {@code link} has turned out to be another user's. */
  public void revisitLink(EntryRow link) {
    visit.revisitLink(link);
  }

  /**
   * Counts a proof that has found its obstacle. Returns whether other deletes still await theirs.
   */
  public boolean confirmObstacle(Obstacle obstacle) {
    obstacle.failedProofCount = 0;
    return --pendingProofCount > 0;
  }

  /** Returns the request that proves {@code obstacle}, less the top's path and ids. */
  public PartitionRequest.Builder createProofRequest(Obstacle obstacle) {
    pendingProofCount++;
    ObstacleProof.Builder proof = ObstacleProof.newBuilder();
    traceAncestors(obstacle.node).reversed().forEach(node -> proof.addNames(node.name));
    return PeerClient.createRequest(obstacle.fragment, obstacle.start)
        .setRequiredOwner(rules.remover().user())
        .setProveObstacle(proof);
  }

  /**
   * Continues after a proof that found no obstacle.
   *
   * @param current the attributes of the obstacle's directory, or null if the path led elsewhere
   * @param failedProofCount that of {@code obstacle} when the proof was sent. Concurrent proofs
   *     fail for one reason, and count once
   */
  public void refuteObstacle(Obstacle obstacle, @Nullable EntryRow current, int failedProofCount) {
    pendingProofCount--;
    if (findObstacle() != obstacle) {
      return;
    }
    SubtreeNode node = obstacle.node;
    if (current != null) {
      visit.replaceObstacle(List.of(new SubtreeNode(current, node.name, node.parent)));
    } else if (!mayHaveMoved(node)) {
      // Any move within the subtree is announced, so the directory has left it.
      visit.replaceObstacle(List.of());
    } else if (failedProofCount == obstacle.failedProofCount
        && ++obstacle.failedProofCount == MAX_FAILED_PROOF_COUNT) {
      restart();
    }
    onProgress.run();
  }

  /** Returns whether the check cannot go on until the watch id has changed. */
  boolean needsRound() {
    return visit.isFinished() && (awaitsFirstRound || !suspects.isEmpty());
  }

  /** Called when the watch id has changed, after which no earlier announcement can take effect. */
  void beginRound(EntryRow top) {
    if (awaitsFirstRound) {
      awaitsFirstRound = false;
      suspects.put(top, new SubtreeNode(top, ByteString.EMPTY, null));
    }
    visit.addAll(suspects.values());
    suspects.clear();
  }

  /** Returns the directories that have to be visited again if {@code change} takes effect. */
  List<SubtreeNode> findSuspects(AnnouncedChange change) {
    List<SubtreeNode> found = new ArrayList<>(0);
    SubtreeNode entry = change.entry();
    if (entry.parent != null && rules.isObstacle(entry.parent.directory, entry.directory)) {
      found.add(entry.parent);
    }
    if (!rules.isProvenRemovable(entry.directory) && needsVisit(change.kind(), entry.directory)) {
      found.add(entry);
    }
    return found;
  }

  void recordChange(AnnouncedChange change) {
    findSuspects(change).forEach(node -> suspects.put(node.directory, node));
    EntryRow entry = change.entry().directory;
    if (!change.isMove() || rules.isProvenRemovable(entry)) {
      return;
    }
    if (moves.size() == MAX_MOVE_COUNT) {
      movesForgotten = true;
      moves.clear();
      revisitedIds.clear();
    }
    if (change.kind() == SubtreeChange.Kind.MOVE_INTO) {
      // It may bring back a directory that changed while it was outside.
      revisitedIds.clear();
    }
    moves.put(entry.getId(), change.entry());
    revisitedIds.add(entry.getId());
  }

  void cancel() {
    visit.cancel();
  }

  private boolean needsVisit(SubtreeChange.Kind kind, EntryRow directory) {
    return switch (kind) {
      case CREATE -> false;
      case SET_ATTRIBUTES -> rules.isRestricted(directory);
      // The first move may escape the visit. After that the directory is visited by its id.
      case MOVE_WITHIN -> !revisitedIds.contains(directory.getId());
      default -> true;
    };
  }

  private void restart() {
    visit.cancel();
    visit = new SubtreeVisit(loop, peers, rules, onProgress);
    visitStartNanos = loop.getMonotonicNanos();
    rootWatchHold = null;
    awaitsFirstRound = true;
    movesForgotten = false;
    suspects.clear();
    moves.clear();
    revisitedIds.clear();
  }

  private boolean mayHaveMoved(SubtreeNode node) {
    return movesForgotten
        || traceAncestors(node).stream()
            .anyMatch(ancestor -> moves.containsKey(ancestor.directory.getId()));
  }

  /** Returns {@code node} and its ancestors below the top, each where it most likely is now. */
  private List<SubtreeNode> traceAncestors(SubtreeNode node) {
    // A move that was announced and did not happen can form a cycle.
    Map<Long, SubtreeNode> ancestors = new LinkedHashMap<>();
    SubtreeNode next = node;
    while (next != null && next.parent != null && !ancestors.containsKey(next.directory.getId())) {
      SubtreeNode located = moves.getOrDefault(next.directory.getId(), next);
      ancestors.put(located.directory.getId(), located);
      next = located.parent;
    }
    return List.copyOf(ancestors.values());
  }
}
