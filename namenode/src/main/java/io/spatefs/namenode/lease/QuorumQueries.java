package io.spatefs.namenode.lease;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.LeaseId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches revocations and holder listings, and repeats unanswered ones. Only a bounded number run
 * at once, and they are repeated no faster than the coordinators answer, so an overload cannot feed
 * itself.
 */
final class QuorumQueries {
  private static final int MAX_RUNNING_REVOCATIONS = 24;

  private final EventLoop loop;
  private final List<CoordinatorLink> links;
  private final BiConsumer<LeaseId, Set<Integer>> expiryListener;
  private final long[] registrationIds;
  private final Map<LeaseId, Revocation> newRevocations = new LinkedHashMap<>();
  private final List<Consumer<List<LeaseId>>> newListingCallbacks = new ArrayList<>();
  private final Multimap<LeaseId, Revocation> runningRevocations = LinkedHashMultimap.create();
  private @Nullable HolderListing runningListing;
  private boolean batchScheduled;
  private long lastRepeatNanos;

  QuorumQueries(
      EventLoop loop,
      List<CoordinatorLink> links,
      BiConsumer<LeaseId, Set<Integer>> expiryListener) {
    this.expiryListener = expiryListener;
    this.loop = loop;
    this.links = links;
    registrationIds = new long[links.size()];
    lastRepeatNanos = loop.getMonotonicNanos();
  }

  void revoke(LeaseId target, int partition, Consumer<Boolean> callback) {
    scheduleBatch();
    newRevocations
        .computeIfAbsent(target, _ -> new Revocation(loop, links, target, expiryListener))
        .addPartition(
            partition,
            expired -> {
              scheduleBatch();
              callback.accept(expired);
            });
  }

  void listHolders(Consumer<List<LeaseId>> callback) {
    scheduleBatch();
    newListingCallbacks.add(callback);
  }

  /** With the id from a grant, a listing's first answer is already stable. */
  void recordRegistrationId(int coordinatorIndex, long registrationId) {
    registrationIds[coordinatorIndex] = registrationId;
  }

  /** Called with each periodic renewal, so that the repeats share its packets. */
  void repeatQueries() {
    if (links.stream().filter(link -> link.hasAnsweredSince(lastRepeatNanos)).count()
        > links.size() / 2) {
      lastRepeatNanos = loop.getMonotonicNanos();
      runningRevocations.values().forEach(QuorumQuery::sendRound);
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
    runningRevocations.values().removeIf(QuorumQuery::isCompleted);
    for (var iterator = newRevocations.entrySet().iterator();
        iterator.hasNext() && runningRevocations.keySet().size() < MAX_RUNNING_REVOCATIONS; ) {
      var next = iterator.next();
      // A running revocation waits for the target's lease, and the next one's rounds overlap that.
      if (runningRevocations.size() < MAX_RUNNING_REVOCATIONS
          || !runningRevocations.containsKey(next.getKey())) {
        runningRevocations.put(next.getKey(), next.getValue());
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
