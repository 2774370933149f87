package io.spatefs.namenode.frontend;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A queue that alternates between two round-robin orders: by connection and, within that, by
 * session; and by partition. An item therefore waits behind neither a heavy sender nor a hot
 * partition.
 */
final class FairQueue<T> {
  private static final int MIN_HEAVY_ITEM_COUNT = 16;

  private final SequencedMap<Object, ConnectionFlows<T>> connections = new LinkedHashMap<>();
  private final SequencedMap<Integer, Flow<T>> partitions = new LinkedHashMap<>();
  private int size;
  private int sessionCount;
  private boolean partitionTurn;

  private static final class Node<T> {
    final Object connection;
    final Long sessionId;
    final Integer partition;

    /** Null once the node has been removed through one of its two flows. */
    @Nullable T item;

    Node(Object connection, long sessionId, int partition, T item) {
      this.connection = connection;
      this.sessionId = sessionId;
      this.partition = partition;
      this.item = item;
    }
  }

  /** The nodes of one session or one partition, oldest first. */
  private static final class Flow<T> {
    final Deque<Node<T>> nodes = new ArrayDeque<>(1);
    int size;

    void add(Node<T> node) {
      nodes.add(node);
      size++;
    }

    /** Accounts for a removed node, and drops those at the head. Returns null if none is left. */
    @Nullable Flow<T> recordRemoval() {
      while (!nodes.isEmpty() && nodes.getFirst().item == null) {
        nodes.removeFirst();
      }
      return --size == 0 ? null : this;
    }
  }

  private static final class ConnectionFlows<T> {
    final SequencedMap<Long, Flow<T>> sessions = new LinkedHashMap<>();
    int size;

    /** Returns whether one more item gives the session at least the average of this connection. */
    boolean reachesShare(long sessionId) {
      Flow<T> session = sessions.get(sessionId);
      return (session == null ? 0 : session.size) + 1 >= size / sessions.size();
    }
  }

  int size() {
    return size;
  }

  /** Returns whether {@code partition} has more than half of the items. */
  boolean isDominatedBy(int partition) {
    Flow<T> flow = partitions.get(partition);
    return flow != null && 2 * flow.size > size;
  }

  /** Returns whether a session has no item, while the sessions with items have many each. */
  boolean isIdle(Object connection, long sessionId) {
    if (size <= MIN_HEAVY_ITEM_COUNT * sessionCount) {
      return false;
    }
    ConnectionFlows<T> flows = connections.get(connection);
    return flows == null || !flows.sessions.containsKey(sessionId);
  }

  /**
   * Adds {@code item} unless the queue has {@code capacity} items. The bound is 1.5 times that for
   * a partition without items, and twice that for a connection or session below its equal share.
   */
  boolean offer(Object connection, long sessionId, int partition, T item, int capacity) {
    if (size >= capacity && size >= computeBound(connection, sessionId, partition, capacity)) {
      return false;
    }
    Node<T> node = new Node<>(connection, sessionId, partition, item);
    ConnectionFlows<T> flows =
        connections.computeIfAbsent(connection, _ -> new ConnectionFlows<>());
    Flow<T> session = flows.sessions.computeIfAbsent(node.sessionId, _ -> new Flow<>());
    sessionCount += session.size == 0 ? 1 : 0;
    session.add(node);
    partitions.computeIfAbsent(node.partition, _ -> new Flow<>()).add(node);
    flows.size++;
    size++;
    return true;
  }

  private int computeBound(Object connection, long sessionId, int partition, int capacity) {
    ConnectionFlows<T> flows = connections.get(connection);
    if (flows == null || flows.size < size / connections.size() || !flows.reachesShare(sessionId)) {
      return 2 * capacity;
    }
    return partitions.containsKey(partition) ? capacity : capacity + capacity / 2;
  }

  /** Requires that the queue is not empty. */
  T remove() {
    Flow<T> next = partitionTurn ? rotate(partitions) : rotate(rotate(connections).sessions);
    partitionTurn = !partitionTurn;
    Node<T> node = next.nodes.getFirst();
    T item = Objects.requireNonNull(node.item);
    node.item = null;
    partitions.computeIfPresent(node.partition, (_, flow) -> flow.recordRemoval());
    ConnectionFlows<T> flows = Objects.requireNonNull(connections.get(node.connection));
    if (flows.sessions.computeIfPresent(node.sessionId, (_, flow) -> flow.recordRemoval())
        == null) {
      sessionCount--;
    }
    if (--flows.size == 0) {
      connections.remove(node.connection);
    }
    size--;
    return item;
  }

  /** Moves the first entry of {@code map} to the end, and returns its value. */
  private static <K, V> V rotate(SequencedMap<K, V> map) {
    Map.Entry<K, V> first = map.firstEntry();
    map.putLast(first.getKey(), first.getValue());
    return first.getValue();
  }
}
