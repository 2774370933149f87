package io.spatefs.namenode.coherence;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private static final EntryKey KEY = new EntryKey(7, Name.MIN);

  private final LockTable locks =
      new LockTable(new MetadataCache(new VirtualTimeLoop(), 1, 1 << 20, 64).getPartition(0));
  private final List<String> events = new ArrayList<>();

  @Test
  void aReleaseWakesOnlyTheOldestWriter() {
    LockHolder holder = acquireLock(0);
    queueWriter(3, false);
    queueWriter(1, false).cancel();
    queueWriter(2, false);

    locks.release(KEY, holder);
    assertThat(events).containsExactly("writer 2");

    locks.endWriterRun(KEY);
    assertThat(events).containsExactly("writer 2", "writer 3");
  }

  @Test
  void aQueuedWriterWoundsALaterHolderWithoutRunning() {
    LockHolder holder = acquireLock(0);
    queueWriter(1, false);
    queueWriter(2, true);

    locks.release(KEY, holder);
    acquireLock(9);
    locks.endWriterRun(KEY);

    assertThat(events).containsExactly("writer 1", "wound 9");
  }

  @Test
  void readersPrecedeWritersAfterALockWithoutInvalidation() {
    LockHolder holder = acquireLock(0);
    queueWriter(1, false);
    queueReader();

    locks.release(KEY, holder);

    assertThat(events).containsExactly("reader", "writer 1");
  }

  @Test
  void allWritersShareOneInvalidation() {
    LockHolder holder = acquireLock(0);
    locks.recordInvalidation(KEY);
    queueReader();
    queueWriter(1, false);
    queueWriter(2, false);

    locks.release(KEY, holder);
    locks.endWriterRun(KEY);
    locks.endWriterRun(KEY);

    assertThat(events).containsExactly("writer 1", "writer 2", "reader");
  }

  private LockHolder acquireLock(long priority) {
    LockHolder holder =
        new LockHolder() {
          @Override
          public long getPriority() {
            return priority;
          }

          @Override
          public void wound() {
            events.add("wound " + priority);
          }
        };
    locks.assign(KEY, holder, Lock.Mode.WRITE);
    return holder;
  }

  private Waiter queueWriter(long priority, boolean wounds) {
    Waiter waiter = new Waiter(() -> events.add("writer " + priority));
    locks.awaitWritable(KEY, priority, wounds, waiter, () -> {});
    return waiter;
  }

  private void queueReader() {
    Objects.requireNonNull(locks.find(KEY.directoryId(), KEY.name()))
        .await(new Waiter(() -> events.add("reader")), LockHolder.NO_PRIORITY);
  }
}
