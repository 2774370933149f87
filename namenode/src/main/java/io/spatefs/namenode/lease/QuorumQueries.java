package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches expulsions and holder listings, and repeats unanswered ones. Only a bounded number run at
 * once, and they are repeated no faster than the coordinators answer, so an overload cannot feed
 * itself.
 */
final class QuorumQueries {
  private static final int MAX_RUNNING_EXPULSIONS = 24;

  private final EventLoop loop;
  private final List<CoordinatorLink> links;
  private final long[] registrationIds;
  private final Map<Holder, Expulsion> newExpulsions = new LinkedHashMap<>();
  private final List<Consumer<List<Holder>>> newListingCallbacks = new ArrayList<>();
  private final Map<Holder, Expulsion> runningExpulsions = new LinkedHashMap<>();
  private @Nullable HolderListing runningListing;
  private boolean batchScheduled;
  private long lastRepeatNanos;

  QuorumQueries(EventLoop loop, List<CoordinatorLink> links) {
    this.loop = loop;
    this.links = links;
    registrationIds = new long[links.size()];
    lastRepeatNanos = loop.getMonotonicNanos();
  }

  void expel(Holder target, int partition, Runnable callback) {
    scheduleBatch();
    newExpulsions
        .computeIfAbsent(target, _ -> new Expulsion(loop, links, target))
        .addPartition(
            partition,
            () -> {
              scheduleBatch();
              callback.run();
            });
  }

  void listHolders(Consumer<List<Holder>> callback) {
    scheduleBatch();
    newListingCallbacks.add(callback);
  }

  /** Called with each periodic renewal, so that the repeats share its packets. */
  void repeatQueries() {
    if (links.stream().filter(link -> link.hasAnsweredSince(lastRepeatNanos)).count()
        > links.size() / 2) {
      lastRepeatNanos = loop.getMonotonicNanos();
      runningExpulsions.values().forEach(QuorumQuery::sendRound);
      if (runningListing != null) {
        runningListing.sendRound();
      }
    }
  }

  private void scheduleBatch() {
    if (!batchScheduled) {
      batchScheduled = true;
      loop.execute(this::startBatch);
    }
  }

  private void startBatch() {
    batchScheduled = false;
    runningExpulsions.values().removeIf(QuorumQuery::isCompleted);
    for (var iterator = newExpulsions.entrySet().iterator();
        iterator.hasNext() && runningExpulsions.size() < MAX_RUNNING_EXPULSIONS; ) {
      var next = iterator.next();
      if (runningExpulsions.putIfAbsent(next.getKey(), next.getValue()) == null) {
        next.getValue().sendRound();
        iterator.remove();
      }
    }
    if (runningListing != null && runningListing.isCompleted()) {
      runningListing = null;
    }
    if (runningListing == null && !newListingCallbacks.isEmpty()) {
      newListingCallbacks.add(_ -> scheduleBatch());
      runningListing = new HolderListing(links, registrationIds, List.copyOf(newListingCallbacks));
      runningListing.sendRound();
      newListingCallbacks.clear();
    }
  }
}
