package io.spatefs.namenode.frontend;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** A queue that serves connections in turn, and within each connection its sessions in turn. */
final class FairQueue<T> {
  private static final int MIN_HEAVY_ITEM_COUNT = 16;

  private final SequencedMap<Object, Flow<T>> flows = new LinkedHashMap<>();
  private int size;
  private int sessionCount;

  private static final class Flow<T> {
    final SequencedMap<Long, Deque<T>> sessions = new LinkedHashMap<>();
    int size;

    /** Returns whether one more item gives the session at least the average of this flow. */
    boolean reachesShare(long sessionId) {
      Deque<T> items = sessions.get(sessionId);
      return (items == null ? 0 : items.size()) + 1 >= size / sessions.size();
    }
  }

  int size() {
    return size;
  }

  /** Returns whether a session has no item, while the sessions with items have many each. */
  boolean isIdle(Object connection, long sessionId) {
    if (size <= MIN_HEAVY_ITEM_COUNT * sessionCount) {
      return false;
    }
    Flow<T> flow = flows.get(connection);
    return flow == null || !flow.sessions.containsKey(sessionId);
  }

  /**
   * Adds {@code item} unless the queue has {@code capacity} items. A connection or session below
   * its equal share may add items up to twice that, so heavy senders are refused first.
   */
  boolean offer(Object connection, long sessionId, T item, int capacity) {
    Flow<T> flow = flows.get(connection);
    boolean heavy =
        flow != null && flow.size >= size / flows.size() && flow.reachesShare(sessionId);
    if (size >= (heavy ? capacity : 2 * capacity)) {
      return false;
    }
    if (flow == null) {
      flow = new Flow<>();
      flows.put(connection, flow);
    }
    Deque<T> items = flow.sessions.computeIfAbsent(sessionId, _ -> new ArrayDeque<>(1));
    sessionCount += items.isEmpty() ? 1 : 0;
    items.add(item);
    flow.size++;
    size++;
    return true;
  }

  /** Requires that the queue is not empty. */
  T remove() {
    var flowEntry = flows.pollFirstEntry();
    Flow<T> flow = flowEntry.getValue();
    var session = flow.sessions.pollFirstEntry();
    T item = session.getValue().removeFirst();
    if (session.getValue().isEmpty()) {
      sessionCount--;
    } else {
      flow.sessions.put(session.getKey(), session.getValue());
    }
    if (--flow.size > 0) {
      flows.put(flowEntry.getKey(), flow);
    }
    size--;
    return item;
  }
}
