package io.spatefs.namenode.coherence;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.LeaseId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Creates the sharer tables of one instance and bounds their total size. */
public final class SharerRegistry {
  private static final Duration EVICTION_DELAY = Duration.ofMillis(20);
  private static final int MAX_VISITS_PER_PASS = 4096;

  /** A sharer needs all the copies of a path at once, so it gets time to fetch the others. */
  private static final long MIN_AGE_NANOS = Duration.ofMillis(500).toNanos();

  /** How far younger records may exceed the bound. It fits the deepest path. */
  private static final long MAX_EXCESS_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Invalidator invalidator;
  private final LoadMeter meter;
  private final long maxBytes;
  private final Interner<LeaseId> holders = Interners.newWeakInterner();
  private final SequencedSet<SharerTable> tables = new LinkedHashSet<>();
  private long byteCount;
  private boolean evictionScheduled;

  public SharerRegistry(EventLoop loop, Invalidator invalidator, LoadMeter meter, long maxBytes) {
    this.loop = loop;
    this.invalidator = invalidator;
    this.meter = meter;
    this.maxBytes = maxBytes;
  }

  public SharerTable createTable(int partition) {
    return new SharerTable(this, partition);
  }

  public long getByteCount() {
    return byteCount;
  }

  Invalidator getInvalidator() {
    return invalidator;
  }

  LoadMeter getMeter() {
    return meter;
  }

  EventLoop getLoop() {
    return loop;
  }

  long getNanos() {
    return loop.getMonotonicNanos();
  }

  LeaseId intern(LeaseId leaseId) {
    return holders.intern(leaseId);
  }

  boolean mayEvict(long registrationNanos) {
    return byteCount - maxBytes > MAX_EXCESS_BYTES
        || getNanos() - registrationNanos >= MIN_AGE_NANOS;
  }

  /** One query of the coordinators replaces one for each later write of a key that it shared. */
  void revokeFromAllTables(LeaseId sharer) {
    tables.forEach(table -> table.revoke(sharer));
  }

  void remove(SharerTable table) {
    tables.remove(table);
  }

  void onResize(SharerTable table, long deltaBytes) {
    byteCount += deltaBytes;
    if (deltaBytes > 0) {
      tables.add(table);
      if (byteCount > maxBytes && !evictionScheduled) {
        evictionScheduled = true;
        loop.schedule(EVICTION_DELAY, this::evict);
      }
    }
  }

  private void evict() {
    evictionScheduled = false;
    for (int visit = 0; visit < MAX_VISITS_PER_PASS && byteCount > maxBytes; visit++) {
      SharerTable table = tables.removeFirst();
      if (table.evictOldest(loop.getRandom())) {
        tables.add(table);
      }
    }
  }
}
