package io.spatefs.namenode.removal;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.TokenBucket;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Drives and paces the removal of the children of deleted directories. */
public final class Reclaimer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MIN_CALL_LIMIT = 8;

  /**
   * A call waits up to 200 ms for a deferred commit, so this allows 40,000 directories a second.
   */
  private static final int MAX_CALL_LIMIT = 8192;

  private static final int PAGE_LIMIT = 128;
  private static final int ENTRIES_PER_SECOND = 10_000;

  /** Past this backlog, pages shrink, so that a wide tree does not turn into records at once. */
  private static final int MAX_BACKLOG = 16_384;

  private final PeerClient peers;
  private final EventLoop loop;
  private final LinkReclamations linkReclamations;
  private final WorkQueue linkFreeQueue;

  /** A delete waits for the directories that may have links (H5), so no others delay them. */
  private final WorkQueue linkQueue;

  private static final class WorkQueue {
    final TokenBucket entryBudget;
    final Deque<Item> backlog = new ArrayDeque<>();
    int callCount;

    /**
     * A congestion window: refused calls cost the owners CPU time and remove nothing. It shrinks
     * only while most calls are refused, so one owner without budget does not slow the others.
     */
    int callLimit = MIN_CALL_LIMIT;

    WorkQueue(EventLoop loop) {
      entryBudget = new TokenBucket(loop, () -> ENTRIES_PER_SECOND);
    }
  }

  /** {@code linkLimit} is how many links one round removes. */
  private record Item(OwnedPartition partition, PendingRecord record, int linkLimit) {
    boolean mayHaveLinks() {
      return record.getReclamation().getOriginId() != 0;
    }

    Item halveLinkLimit() {
      return new Item(partition, record, Math.ceilDiv(linkLimit, 2));
    }
  }

  public Reclaimer(PeerClient peers, EventLoop loop) {
    this.peers = peers;
    this.loop = loop;
    this.linkFreeQueue = new WorkQueue(loop);
    this.linkQueue = new WorkQueue(loop);
    this.linkReclamations = new LinkReclamations(peers, loop);
  }

  public LinkReclamations getLinkReclamations() {
    return linkReclamations;
  }

  /** Starts the work of {@code record} once commit {@code sequence} is durable. */
  public void trackReclamation(OwnedPartition partition, PendingRecord record, long sequence) {
    linkReclamations.addRecord(partition, record.getReclamation());
    partition
        .getLog()
        .awaitDurable(
            sequence,
            durable -> {
              if (durable) {
                Item item = new Item(partition, record, PAGE_LIMIT);
                WorkQueue queue = getQueue(item.mayHaveLinks());
                queue.backlog.add(item);
                sendCalls(queue);
              } else {
                linkReclamations.removeRecord(partition, record.getReclamation());
              }
            });
  }

  /** Returns how many entries of {@code directory} may be removed now, or throws retryably. */
  public int getPageLimit(EntryRow directory) {
    if (!getQueue(directory.getMayHaveLinks()).entryBudget.hasTokens()) {
      throw new OperationException(Status.OVERLOADED);
    }
    // Link-free directories alone stay near MAX_BACKLOG, and so do not shrink the others' pages.
    int backlogLimit = directory.getMayHaveLinks() ? 2 * MAX_BACKLOG : MAX_BACKLOG;
    return linkFreeQueue.backlog.size() + linkQueue.backlog.size() < backlogLimit ? PAGE_LIMIT : 1;
  }

  public void recordRemovals(EntryRow directory, int entryCount) {
    getQueue(directory.getMayHaveLinks()).entryBudget.consume(Math.max(1, entryCount));
  }

  private WorkQueue getQueue(boolean mayHaveLinks) {
    return mayHaveLinks ? linkQueue : linkFreeQueue;
  }

  private void sendCalls(WorkQueue queue) {
    while (queue.callCount < queue.callLimit && !queue.backlog.isEmpty()) {
      Item item = queue.backlog.removeFirst();
      if (item.partition.isServing()) {
        Reclamation reclamation = item.record.getReclamation();
        EntryRow directory =
            EntryRow.newBuilder()
                .setId(reclamation.getDirectoryId())
                .setChildPartition(reclamation.getChildPartition())
                .setFragment(reclamation.getFragment())
                .setCreationTimeMicros(reclamation.getCreationTimeMicros())
                .build();
        queue.callCount++;
        PartitionRequest.Builder request =
            PeerClient.createRequest(directory, Name.MIN).setReclaimDirectory(true);
        request.getDirectoryBuilder().setMayHaveLinks(item.mayHaveLinks());
        peers.call(request, reply -> onReply(item, directory, reply));
      } else {
        endItem(item);
      }
    }
  }

  private void onReply(Item item, EntryRow directory, PartitionReply.Builder reply) {
    WorkQueue queue = getQueue(item.mayHaveLinks());
    if (reply.getStatus() == Status.OVERLOADED) {
      queue.callLimit = Math.max(MIN_CALL_LIMIT, queue.callLimit - 1);
    } else if (reply.getStatus() == Status.OK && !queue.backlog.isEmpty()) {
      queue.callLimit = Math.min(MAX_CALL_LIMIT, queue.callLimit + 1);
    }
    if (reply.getStatus() != Status.OK) {
      loop.schedule(RETRY_DELAY, () -> endCall(item, false));
    } else if (reply.getPage().getNamesCount() > 0) {
      reclaimLinks(item, directory, reply.getPage());
    } else {
      endCall(item, !reply.getPage().getHasMore());
    }
  }

  /** Has the owners of the inodes of {@code links} remove them from {@code directory} (H3). */
  private void reclaimLinks(Item item, EntryRow directory, ListingPage links) {
    Map<Integer, Step.Builder> removals = new TreeMap<>();
    for (int index = 0; index < Math.min(links.getNamesCount(), item.linkLimit); index++) {
      int partition =
          Messages.parse(EntryRow.parser(), links.getAttributes(index)).getInodePartition();
      removals
          .computeIfAbsent(partition, _ -> Step.newBuilder().setDirectory(directory))
          .getRemoveLinksBuilder()
          .addNames(links.getNames(index));
    }
    List<Status> statuses = new ArrayList<>();
    Consumer<PartitionReply.Builder> callback =
        reply -> {
          statuses.add(reply.getStatus());
          if (statuses.size() == removals.size()) {
            boolean failed = statuses.stream().anyMatch(status -> status != Status.OK);
            // The inodes were too large for one commit.
            Item next = statuses.contains(Status.INVALID_ARGUMENT) ? item.halveLinkLimit() : item;
            loop.schedule(failed ? RETRY_DELAY : Duration.ZERO, () -> endCall(next, false));
          }
        };
    removals.forEach(
        (partition, removal) ->
            peers.call(
                PartitionRequest.newBuilder().setPartition(partition).setReclaimLinks(removal),
                callback));
  }

  private void endCall(Item item, boolean reclaimed) {
    WorkQueue queue = getQueue(item.mayHaveLinks());
    if (!reclaimed) {
      queue.backlog.add(item);
    } else {
      linkReclamations.awaitDescendants(
          item.partition, item.record.getReclamation(), () -> endItem(item));
    }
    queue.callCount--;
    sendCalls(queue);
  }

  private void endItem(Item item) {
    if (item.partition.isServing()) {
      item.partition.getLog().appendRecordRemoval(item.record);
      item.partition.getLog().endOperation();
    }
    linkReclamations.removeRecord(item.partition, item.record.getReclamation());
  }
}
