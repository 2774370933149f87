package io.spatefs.bench.setup;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which operations of a sequence may run concurrently with the same results as in order.
 *
 * <p>It works like hierarchical locks that are granted in sequence order. An operation needs each
 * of its paths exclusively and their ancestors shared. A mkdirs may create any ancestor, so it
 * needs the first one exclusively that no earlier operation has made. Not thread-safe.
 */
final class DependencyGraph<T> {
  /** An operation that has been added and not completed. */
  final class Task {
    private final T value;
    private final List<Group> groups = new ArrayList<>();
    private int awaitedGroupCount;

    private Task(T value) {
      this.value = value;
    }

    T getValue() {
      return value;
    }
  }

  /** Consecutive shared users of a path, or one exclusive user. */
  private final class Group {
    final List<Task> waiters = new ArrayList<>();
    int incompleteCount;

    void addMember(Task task) {
      incompleteCount++;
      task.groups.add(this);
    }

    void addWaiter(Task task) {
      if (incompleteCount > 0) {
        waiters.add(task);
        task.awaitedGroupCount++;
      }
    }
  }

  private final class Node {
    final Map<ByteBuffer, Node> children = new HashMap<>();
    Group exclusiveUser = new Group();

    /** Those that came after {@link #exclusiveUser}. */
    Group sharedUsers = new Group();

    /**
     * The last exclusive user was a mkdir or mkdirs. If that holds for every ancestor too, the
     * directory now exists or cannot be made, so a later mkdirs does not change it.
     */
    boolean made;

    Node getChild(SpatePath path, int nameIndex) {
      return children.computeIfAbsent(
          ByteBuffer.wrap(path.getNameBytes(nameIndex)),
          _ -> {
            createdNodeCount++;
            return new Node();
          });
    }

    void acquireShared(Task task) {
      exclusiveUser.addWaiter(task);
      sharedUsers.addMember(task);
    }

    void acquireExclusive(Task task) {
      exclusiveUser.addWaiter(task);
      sharedUsers.addWaiter(task);
      exclusiveUser = new Group();
      exclusiveUser.addMember(task);
      sharedUsers = new Group();
      // Later users of descendants wait for this task, which waits for all earlier ones.
      children.clear();
    }

    /** Removes the descendants that no incomplete task uses. */
    void removeUnusedDescendants() {
      children
          .values()
          .removeIf(
              child ->
                  child.exclusiveUser.incompleteCount + child.sharedUsers.incompleteCount == 0);
      children.values().forEach(Node::removeUnusedDescendants);
    }
  }

  private final int pruneInterval;
  private final Node root = new Node();
  private final Queue<Task> readyTasks = new ArrayDeque<>();
  private int createdNodeCount;

  /** Creates a graph that forgets unused paths after every {@code pruneInterval} new ones. */
  DependencyGraph(int pruneInterval) {
    this.pruneInterval = pruneInterval;
  }

  void addTask(Operation operation, T value) {
    if (createdNodeCount >= pruneInterval) {
      createdNodeCount = 0;
      root.removeUnusedDescendants();
    }
    Task task = new Task(value);
    SpatePath path = operation.path();
    SpatePath destination = operation.destination();
    // Of two nested paths only the outer one is acquired, or the task would wait for itself.
    if (destination == null || destination.startsWith(path)) {
      acquirePath(task, operation.kind(), path);
    } else {
      acquirePath(task, operation.kind(), destination);
      if (!path.startsWith(destination)) {
        acquirePath(task, operation.kind(), path);
      }
    }
    if (task.awaitedGroupCount == 0) {
      readyTasks.add(task);
    }
  }

  /** Returns a task whose predecessors have all completed, or null. */
  @Nullable Task pollReadyTask() {
    return readyTasks.poll();
  }

  void completeTask(Task task) {
    for (Group group : task.groups) {
      if (--group.incompleteCount == 0) {
        for (Task waiter : group.waiters) {
          if (--waiter.awaitedGroupCount == 0) {
            readyTasks.add(waiter);
          }
        }
        group.waiters.clear();
      }
    }
  }

  private void acquirePath(Task task, OperationKind kind, SpatePath path) {
    Node node = root;
    int depth = 0;
    while (depth < path.getDepth() && (kind != OperationKind.MKDIRS || depth == 0 || node.made)) {
      node.acquireShared(task);
      node = node.getChild(path, depth++);
    }
    if (kind == OperationKind.MKDIRS && node.made) {
      node.acquireShared(task);
      return;
    }
    node.acquireExclusive(task);
    node.made = kind == OperationKind.MKDIR || kind == OperationKind.MKDIRS;
    while (depth < path.getDepth()) {
      node = node.getChild(path, depth++);
      node.made = true;
    }
  }
}
