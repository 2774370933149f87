package io.spatefs.namenode.removal;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.partition.StoreReader;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.removal.ReclamationBacklog.Item;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Has the children of deleted directories removed, in batches by their partition. The number of
 * calls in flight is fixed, so batches grow with the backlog. See journal/background-work.md.
 */
public final class Reclaimer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_CALL_COUNT = 512;
  private static final int MAX_BATCH_SIZE = 16;

  private final PeerClient peers;
  private final EventLoop loop;
  private final ReclamationBacklog backlog;

  /** By the partition of the children, in the order of their next call. */
  private final SequencedMap<Integer, Deque<Item>> queues = new LinkedHashMap<>();

  private int callCount;
  private boolean sendScheduled;
  private boolean partitionStopped;

  public Reclaimer(Environment environment, PeerClient peers, StoreReader store) {
    this.peers = peers;
    loop = environment.loop();
    backlog = new ReclamationBacklog(environment.options(), store, this::enqueueItem);
  }

  public static EntryRow.Builder identifyDirectory(Reclamation reclamation) {
    return EntryRow.newBuilder()
        .setId(reclamation.getDirectoryId())
        .setChildPartition(reclamation.getChildPartition())
        .setFragment(reclamation.getFragment())
        .setCreationTimeMicros(reclamation.getCreationTimeMicros());
  }

  /** Starts the work of {@code record} once commit {@code sequence} is durable. */
  public void trackReclamation(OwnedPartition partition, PendingRecord record, long sequence) {
    backlog.addRecord(partition, record, sequence);
  }

  /** Starts the work of the {@code recordCount} records that earlier epochs have stored. */
  public void recoverReclamations(OwnedPartition partition, long recordCount) {
    backlog.addStoredRecords(partition, recordCount);
  }

  public long countRecords() {
    return backlog.countRecords();
  }

  public void onStopServing() {
    partitionStopped = true;
    scheduleSend();
  }

  private void enqueueItem(Item item) {
    queues
        .computeIfAbsent(
            item.record().getReclamation().getChildPartition(), _ -> new ArrayDeque<>(2))
        .add(item);
    scheduleSend();
  }

  /** Defers the calls, so that the records of one commit or read can share one. */
  private void scheduleSend() {
    if (!sendScheduled) {
      sendScheduled = true;
      loop.execute(this::sendCalls);
    }
  }

  private void sendCalls() {
    sendScheduled = false;
    if (partitionStopped) {
      partitionStopped = false;
      backlog.dropStoppedPartitions();
    }
    while (callCount < MAX_CALL_COUNT && !queues.isEmpty()) {
      Map.Entry<Integer, Deque<Item>> queue = queues.pollFirstEntry();
      List<Item> batch = new ArrayList<>();
      while (batch.size() < MAX_BATCH_SIZE && !queue.getValue().isEmpty()) {
        Item item = queue.getValue().removeFirst();
        if (item.partition().isServing()) {
          batch.add(item);
        }
      }
      if (!queue.getValue().isEmpty()) {
        queues.put(queue.getKey(), queue.getValue());
      }
      if (!batch.isEmpty()) {
        reclaimBatch(queue.getKey(), batch);
      }
    }
  }

  private void reclaimBatch(int partition, List<Item> batch) {
    PartitionRequest.Builder request = PartitionRequest.newBuilder().setPartition(partition);
    batch.forEach(
        item ->
            request.getReclaimDirectoriesBuilder().addDirectories(item.record().getReclamation()));
    sendCall(
        request,
        reply -> {
          if (reply.getStatus() != Status.OK) {
            batch.forEach(this::enqueueItem);
            return;
          }
          for (int index = 0; index < batch.size(); index++) {
            ListingPage links = reply.getReclamation().getLinks(index);
            if (links.getNamesCount() > 0) {
              reclaimLinks(batch.get(index), links);
            } else if (links.getHasMore()) {
              enqueueItem(batch.get(index));
            } else {
              backlog.removeRecord(batch.get(index));
            }
          }
        });
  }

  /** Has the owners of the inodes of {@code links} remove them from their directory (H3). */
  private void reclaimLinks(Item item, ListingPage links) {
    EntryRow directory = identifyDirectory(item.record().getReclamation()).build();
    Map<Integer, Step.Builder> removals = new TreeMap<>();
    for (int index = 0; index < links.getNamesCount(); index++) {
      int partition =
          Messages.parse(EntryRow.parser(), links.getAttributes(index)).getInodePartition();
      removals
          .computeIfAbsent(partition, _ -> Step.newBuilder().setDirectory(directory))
          .getRemoveLinksBuilder()
          .addNames(links.getNames(index));
    }
    removals.forEach(
        (partition, removal) ->
            sendCall(
                PartitionRequest.newBuilder().setPartition(partition).setReclaimLinks(removal),
                _ -> {
                  removals.remove(partition);
                  if (removals.isEmpty()) {
                    enqueueItem(item);
                  }
                }));
  }

  /** A call that fails counts as in flight until its retry is due. */
  private void sendCall(
      PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback) {
    callCount++;
    peers.call(
        request,
        reply -> {
          Runnable completion =
              () -> {
                callCount--;
                callback.accept(reply);
                scheduleSend();
              };
          if (reply.getStatus() == Status.OK) {
            completion.run();
          } else {
            loop.schedule(RETRY_DELAY, completion);
          }
        });
  }
}
