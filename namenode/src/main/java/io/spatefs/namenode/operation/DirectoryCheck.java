package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Checks the contents of a directory at their owners. The task holds a barrier on the directory's
 * entry, and its sharers are invalidated, so nothing below it changes until the lock is released.
 */
final class DirectoryCheck {
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** Bounds the total weight of the calls in flight. */
  private static final int MAX_WEIGHT = 16;

  /** A range after a directory's first page is a long scan in the store. */
  private static final int SCAN_WEIGHT = 4;

  private final Task<?> task;
  private @Nullable Traversal traversal;

  private record Range(Attributes directory, Name start) {
    int getWeight() {
      return start.equals(Name.MIN) ? 1 : SCAN_WEIGHT;
    }
  }

  DirectoryCheck(Task<?> task) {
    this.task = task;
  }

  void requireEmpty(Attributes directory) {
    await(directory, null);
  }

  /**
   * Requires full access to each non-empty directory of the subtree, and the sticky bit's consent.
   */
  void requireRemovableSubtree(Attributes directory, Principal principal) {
    await(directory, principal);
  }

  void reset() {
    traversal = null;
  }

  private void await(Attributes directory, @Nullable Principal remover) {
    Traversal current = traversal;
    if (current == null || current.rootId != directory.getId()) {
      current = new Traversal(directory, remover);
      traversal = current;
      current.sendCalls();
    }
    if (current.result == null) {
      throw task.suspendOn(current.waiters);
    }
    if (current.result != Status.OK) {
      throw new OperationException(current.result);
    }
  }

  private final class Traversal {
    final long rootId;
    final WaitList waiters = new WaitList();
    @Nullable Status result;

    /** Null if the directory has to be empty. */
    private final @Nullable Principal remover;

    /** A stack, so that its size follows the depth of the tree and not its width. */
    private final Deque<Range> unvisited = new ArrayDeque<>();

    private int pendingWeight;

    Traversal(Attributes root, @Nullable Principal remover) {
      this.rootId = root.getId();
      this.remover = remover;
      unvisited.push(new Range(root, Name.MIN));
    }

    void sendCalls() {
      while (pendingWeight < MAX_WEIGHT && !unvisited.isEmpty()) {
        pendingWeight += unvisited.element().getWeight();
        sendCall(unvisited.pop());
      }
      if (pendingWeight == 0) {
        complete(Status.OK);
      }
    }

    private void sendCall(Range range) {
      PartitionRequest.Builder request =
          PeerTask.createRequest(range.directory, range.start)
              .setInspectDirectory(true)
              .setPriority(task.getPriority())
              .setLimit(1);
      if (remover != null) {
        request
            .setLimit(Page.MAX_ENTRY_COUNT)
            .setRequiredOwner(Permissions.getRequiredOwner(remover, range.directory));
      }
      task.driver.call(request, reply -> onReply(range, reply));
    }

    private void onReply(Range range, PartitionReply.Builder reply) {
      if (traversal != this || result != null) {
        return;
      }
      int fullAccess = Permissions.READ | Permissions.WRITE | Permissions.EXECUTE;
      if (Statuses.isRetryable(reply.getStatus())) {
        task.instance.loop.schedule(RETRY_DELAY, () -> sendCall(range));
      } else if (reply.getStatus() != Status.OK) {
        complete(reply.getStatus());
      } else if (reply.getEntryCount() > 0
          && (remover == null || !remover.hasAccess(range.directory, fullAccess))) {
        complete(remover == null ? Status.NOT_EMPTY : Status.PERMISSION_DENIED);
      } else {
        if (reply.getPage().getHasMore()) {
          unvisited.push(new Range(range.directory, Name.decode(reply.getEndName())));
        }
        for (ByteString subdirectory : reply.getPage().getAttributesList()) {
          unvisited.push(new Range(Messages.parse(Attributes.parser(), subdirectory), Name.MIN));
        }
        task.extendDeadline();
        pendingWeight -= range.getWeight();
        sendCalls();
      }
    }

    private void complete(Status status) {
      result = status;
      waiters.wakeAll();
    }
  }
}
