package io.spatefs.namenode.removal;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.Status;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Inspects directories and all that is below them, at their owners, and locks nothing. */
final class SubtreeVisit {
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** Bounds the total weight of the calls in flight. */
  private static final int MAX_WEIGHT = 128;

  /** A range after a directory's first page is a long scan in the store. */
  private static final int SCAN_WEIGHT = 32;

  /** Up to this count, the deciding run takes copies of the inodes of all these links at once. */
  private static final int MAX_OWNED_LINK_COUNT = 20_000;

  private final EventLoop loop;
  private final PeerClient peers;
  private final RemovalRules rules;
  private final Runnable onPause;

  /** A stack, so that its size follows the depth of the tree and not its width. */
  private final Deque<Range> unvisited = new ArrayDeque<>();

  /** The visit pauses while there are any. */
  private final Deque<Obstacle> obstacles = new ArrayDeque<>();

  /** The links that a sticky bit lets the user remove because of their inodes' owner. */
  private final Map<EntryRow, Set<SubtreeNode>> ownedLinks = new LinkedHashMap<>();

  /** Per partition, an epoch that was proven to be the latest in the current round (L7). */
  private Int2LongMap fencedEpochs = new Int2LongOpenHashMap();

  private int pendingWeight;
  private boolean cancelled;

  private record Range(SubtreeNode node, EntryRow fragment, Name start) {
    int getWeight() {
      return start.equals(Name.MIN) ? 1 : SCAN_WEIGHT;
    }
  }

  /** {@code onPause} runs when the visit has finished, or has found an obstacle. */
  SubtreeVisit(EventLoop loop, PeerClient peers, RemovalRules rules, Runnable onPause) {
    this.loop = loop;
    this.peers = peers;
    this.rules = rules;
    this.onPause = onPause;
  }

  /** Visits {@code nodes} too, and sees every write to them that was decided before this call. */
  void addAll(Collection<SubtreeNode> nodes) {
    fencedEpochs = new Int2LongOpenHashMap();
    nodes.forEach(this::pushDirectory);
    sendCalls();
  }

  boolean isFinished() {
    return pendingWeight == 0 && unvisited.isEmpty() && obstacles.isEmpty();
  }

  @Nullable Obstacle findObstacle() {
    return obstacles.peekFirst();
  }

  /** Drops the first obstacle, below which nothing has been visited, for {@code replacements}. */
  void replaceObstacle(List<SubtreeNode> replacements) {
    obstacles.removeFirst();
    addAll(replacements);
  }

  List<EntryRow> listOwnedLinks() {
    return List.copyOf(ownedLinks.keySet());
  }

  boolean hasUnlistedLinks() {
    return ownedLinks.size() > MAX_OWNED_LINK_COUNT;
  }

  /** Visits the directories in which {@code link} was found again. */
  void revisitLink(EntryRow link) {
    addAll(Objects.requireNonNull(ownedLinks.remove(link)));
  }

  void cancel() {
    cancelled = true;
  }

  private void pushDirectory(SubtreeNode node) {
    for (EntryRow fragment : Fragments.listFragments(node.directory)) {
      unvisited.push(new Range(node, fragment, Name.MIN));
    }
  }

  private void sendCalls() {
    while (obstacles.isEmpty() && pendingWeight < MAX_WEIGHT && !unvisited.isEmpty()) {
      pendingWeight += unvisited.element().getWeight();
      sendCall(unvisited.pop());
    }
  }

  private void sendCall(Range range) {
    EntryRow directory = range.fragment;
    Int2LongMap epochs = fencedEpochs;
    peers.call(
        PeerClient.createRequest(directory, range.start)
            .setInspectDirectory(true)
            .setLimit(Page.MAX_ENTRY_COUNT)
            .setRequiredOwner(rules.getRequiredOwner(directory))
            .setFencedEpoch(epochs.get(directory.getChildPartition())),
        reply -> {
          if (cancelled) {
            return;
          }
          if (reply.getStatus() == Status.OK) {
            epochs.put(directory.getChildPartition(), reply.getEpoch());
            onSummary(range, reply);
          } else {
            loop.schedule(RETRY_DELAY, () -> sendCall(range));
          }
        });
  }

  private void onSummary(Range range, PartitionReply.Builder summary) {
    pendingWeight -= range.getWeight();
    if (rules.isObstacle(range.node.directory, summary)) {
      obstacles.add(new Obstacle(range.node, range.fragment, range.start));
    } else {
      for (EntryRow link : summary.getOwnedLinksList()) {
        if (!hasUnlistedLinks()) {
          ownedLinks.computeIfAbsent(link, _ -> new LinkedHashSet<>()).add(range.node);
        }
      }
      ListingPage page = summary.getPage();
      if (page.getHasMore()) {
        unvisited.push(new Range(range.node, range.fragment, Name.decode(summary.getEndName())));
      }
      for (int index = 0; index < page.getNamesCount(); index++) {
        EntryRow child = Messages.parse(EntryRow.parser(), page.getAttributes(index));
        if (!rules.isProvenRemovable(child)) {
          pushDirectory(new SubtreeNode(child, page.getNames(index), range.node));
        }
      }
      sendCalls();
    }
    if (isFinished() || !obstacles.isEmpty()) {
      onPause.run();
    }
  }
}
