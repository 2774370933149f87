package io.spatefs.namenode.txn;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many of this instance's listings read the fragments of split directories at once, so
 * that each ends before its range locks do (F3). Those that wait for the same page share it.
 */
public final class ListingScheduler {
  private static final int MAX_RUNNING_COUNT = 32;
  private static final int MAX_RUNNING_COUNT_PER_DIRECTORY = 4;

  /** Also bounds the replies that one page causes at once. */
  private static final int MAX_WAITING_COUNT_PER_DIRECTORY = 256;

  /** The directory that has finished a listing least recently is first. */
  private final SequencedMap<Long, DirectoryQueue> queues = new LinkedHashMap<>();

  private int runningCount;
  private long lastSequence;

  /** Identifies a page. {@code partition} is that of the listing. */
  record PageKey(OwnedPartition partition, long directoryId, Name start, int limit) {}

  /**
   * An encoded page as of one run.
   *
   * @param pathVersions the entries by which that run reached the directory
   * @param lastPermitSequence the last permit that was requested before that run
   */
  record SharedPage(
      ByteString encoded,
      long requiredSequence,
      List<CachedEntry> pathVersions,
      long lastPermitSequence) {}

  private static final class DirectoryQueue {
    final Map<PageKey, Permit> running = new HashMap<>();
    final Set<Permit> waiting = new LinkedHashSet<>();
  }

  /** One listing's request to read the fragments, which it must release whether granted or not. */
  final class Permit {
    private final PageKey key;
    private final DirectoryQueue queue;
    private final long sequence = ++lastSequence;
    private final WaitList waiters = new WaitList();
    private @Nullable SharedPage sharedPage;

    private Permit(PageKey key, DirectoryQueue queue) {
      this.key = key;
      this.queue = queue;
    }

    /** Returns the page that another listing has read, if that has ended the wait. */
    @Nullable SharedPage findSharedPage() {
      return sharedPage;
    }

    /** Returns the list in which to wait, or null if the permit is granted. */
    @Nullable WaitList findWaiters() {
      return queue.running.get(key) == this ? null : waiters;
    }

    /** Gives the validated {@code page} to the listings that were waiting when it was current. */
    void sharePage(SharedPage page) {
      for (Iterator<Permit> iterator = queue.waiting.iterator(); iterator.hasNext(); ) {
        Permit other = iterator.next();
        if (other.sequence <= page.lastPermitSequence && other.key.equals(key)) {
          iterator.remove();
          other.sharedPage = page;
          other.waiters.wakeAll();
        }
      }
    }

    void release() {
      if (queue.running.remove(key, this)) {
        runningCount--;
        queues.putLast(key.directoryId, queue);
        queues.values().forEach(ListingScheduler.this::grantPermits);
      } else {
        queue.waiting.remove(this);
      }
      if (queue.running.isEmpty() && queue.waiting.isEmpty()) {
        queues.remove(key.directoryId, queue);
      }
    }
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Throws a retryable error if too many listings wait for the directory of {@code key}. */
  Permit requestPermit(PageKey key) {
    DirectoryQueue queue = queues.computeIfAbsent(key.directoryId, _ -> new DirectoryQueue());
    if (queue.waiting.size() >= MAX_WAITING_COUNT_PER_DIRECTORY) {
      throw new OperationException(
          Status.OVERLOADED, "too many listings wait for directory " + key.directoryId);
    }
    Permit permit = new Permit(key, queue);
    queue.waiting.add(permit);
    grantPermits(queue);
    return permit;
  }

  private void grantPermits(DirectoryQueue queue) {
    Iterator<Permit> iterator = queue.waiting.iterator();
    while (runningCount < MAX_RUNNING_COUNT
        && queue.running.size() < MAX_RUNNING_COUNT_PER_DIRECTORY
        && iterator.hasNext()) {
      Permit permit = iterator.next();
      if (queue.running.putIfAbsent(permit.key, permit) == null) {
        iterator.remove();
        runningCount++;
        permit.waiters.wakeAll();
      }
    }
  }
}
