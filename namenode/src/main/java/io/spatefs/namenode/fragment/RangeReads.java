package io.spatefs.namenode.fragment;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one partition that listings of split directories have read and not yet validated
 * (F3). Only the validation makes a page atomic. The lock, which expires, makes it likely to
 * succeed.
 */
public final class RangeReads {
  /** After this time a read counts as abandoned, and its validation fails. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** Writers that a lock has delayed get this long before the next lock. */
  private static final Duration WRITER_INTERVAL = Duration.ofMillis(20);

  private final List<RangeRead> reads = new ArrayList<>(0);
  private final Map<Long, WaitList> readerQueues = new HashMap<>(0);
  private long lastSequence;

  /** One listing's read of the names {@code [start, end)} of a fragment. */
  public static final class RangeRead {
    private final long sequence;
    private final long directoryId;
    private final Name start;
    private final long priority;
    private final EventLoop loop;
    private final WaitList writers = new WaitList();
    private final List<EventLoop.Timer> timers = new ArrayList<>(2);
    private Name end = Name.MIN;
    private Name firstChangedName = Name.MAX;
    private boolean locked = true;

    private RangeRead(long sequence, long directoryId, Name start, long priority, EventLoop loop) {
      this.priority = priority;
      this.sequence = sequence;
      this.directoryId = directoryId;
      this.start = start;
      this.loop = loop;
    }

    public long getSequence() {
      return sequence;
    }

    public boolean isLocked() {
      return locked;
    }

    /** Records that the range up to {@code pageEnd} has been read at this instant. */
    public void recordPage(Name pageEnd) {
      end = pageEnd;
      firstChangedName = Name.MAX;
    }

    private boolean contains(long otherDirectoryId, Name name) {
      return directoryId == otherDirectoryId && !name.isBefore(start) && name.isBefore(end);
    }
  }

  /** Returns the list in which a new read must wait so that writers do not starve, or null. */
  public @Nullable WaitList findReaderQueue(long directoryId) {
    for (RangeRead read : reads) {
      if (read.directoryId == directoryId && !read.writers.isEmpty()) {
        return read.writers;
      }
    }
    return readerQueues.get(directoryId);
  }

  /**
   * Returns the list in which a writer of {@code name} must wait, or null. A writer that holds
   * locks waits only for older listings, since a listing may be waiting for those locks.
   */
  public @Nullable WaitList findWriterQueue(long directoryId, Name name, long waitPriority) {
    for (RangeRead read : reads) {
      if (read.locked && read.priority <= waitPriority && read.contains(directoryId, name)) {
        return read.writers;
      }
    }
    return null;
  }

  public RangeRead beginRead(
      EventLoop loop, long directoryId, Name start, long priority, Duration lockDuration) {
    RangeRead read = new RangeRead(++lastSequence, directoryId, start, priority, loop);
    reads.add(read);
    read.timers.add(loop.schedule(lockDuration, () -> unlockRange(read)));
    read.timers.add(loop.schedule(READ_TIMEOUT, () -> endRead(read.sequence, Name.MAX)));
    return read;
  }

  public void recordWrite(long directoryId, Name name) {
    for (RangeRead read : reads) {
      if (read.contains(directoryId, name) && name.isBefore(read.firstChangedName)) {
        read.firstChangedName = name;
      }
    }
  }

  /** Returns whether the read is known, and none of its names before {@code end} was written. */
  public boolean endRead(long sequence, Name end) {
    RangeRead read =
        reads.stream().filter(other -> other.sequence == sequence).findAny().orElse(null);
    if (read == null) {
      return false;
    }
    reads.remove(read);
    read.timers.forEach(EventLoop.Timer::cancel);
    unlockRange(read);
    return !read.firstChangedName.isBefore(end);
  }

  private void unlockRange(RangeRead read) {
    read.locked = false;
    if (!read.writers.isEmpty()) {
      WaitList readers = new WaitList();
      readerQueues.put(read.directoryId, readers);
      read.loop.schedule(
          WRITER_INTERVAL,
          () -> {
            readerQueues.remove(read.directoryId, readers);
            readers.wakeAll();
          });
      read.writers.wakeAll();
    }
  }
}
