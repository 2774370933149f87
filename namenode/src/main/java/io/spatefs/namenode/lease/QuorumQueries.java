package io.spatefs.namenode.lease;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Batches the expulsions and holder listings of one loop iteration, and repeats unanswered ones.
 */
final class QuorumQueries {
  private final EventLoop loop;
  private final List<CoordinatorLink> links;
  private final long[] registrationIds;
  private final Map<Holder, Expulsion> newExpulsions = new LinkedHashMap<>();
  private final List<Consumer<List<Holder>>> newListingCallbacks = new ArrayList<>();
  private final List<QuorumQuery> running = new ArrayList<>();

  QuorumQueries(EventLoop loop, List<CoordinatorLink> links) {
    this.loop = loop;
    this.links = links;
    registrationIds = new long[links.size()];
  }

  void expel(Holder target, int partition, Runnable callback) {
    scheduleBatch();
    newExpulsions
        .computeIfAbsent(target, _ -> new Expulsion(loop, links, target))
        .addPartition(partition, callback);
  }

  void listHolders(Consumer<List<Holder>> callback) {
    scheduleBatch();
    newListingCallbacks.add(callback);
  }

  /** Called with each periodic renewal, so that the repeats share its packets. */
  void repeatQueries() {
    running.removeIf(QuorumQuery::isCompleted);
    if (!running.isEmpty()
        && links.stream().filter(CoordinatorLink::isResponsive).count() > links.size() / 2) {
      running.forEach(QuorumQuery::sendRound);
    }
  }

  private void scheduleBatch() {
    if (newExpulsions.isEmpty() && newListingCallbacks.isEmpty()) {
      loop.execute(this::startBatch);
    }
  }

  private void startBatch() {
    List<QuorumQuery> batch = new ArrayList<>(newExpulsions.values());
    if (!newListingCallbacks.isEmpty()) {
      batch.add(new HolderListing(links, registrationIds, List.copyOf(newListingCallbacks)));
    }
    newExpulsions.clear();
    newListingCallbacks.clear();
    running.addAll(batch);
    batch.forEach(QuorumQuery::sendRound);
  }
}
