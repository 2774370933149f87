package io.spatefs.namenode.grant;

import io.spatefs.namenode.cache.PartitionCache;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/** Creates the grant tables of one instance and bounds their total size. */
public final class GrantRegistry {
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(30);

  /** Tables are swept one at a time, which keeps each pause of the loop short. */
  private static final Duration TABLE_SWEEP_DELAY = Duration.ofMillis(2);

  /** One pass frees this much, so that its invalidations share messages. */
  private static final long MAX_EVICTION_BYTES = 512 << 10;

  private static final long MIN_BYTES = 4 << 10;

  private final EventLoop loop;
  private final CacheSessions sessions;
  private final long maxBytes;
  private final Set<GrantTable> tables = new LinkedHashSet<>();

  /** The directory with the oldest last grant is first. */
  private final SequencedMap<DirectoryHolders, Usage> usages = new LinkedHashMap<>();

  private long byteCount;
  private long cause;
  private boolean evictionScheduled;

  private record Usage(GrantTable table, long directoryId, long byteCount) {}

  /** How the previous owner of a partition stopped serving it. */
  public enum Predecessor {
    /** It has recalled its grants. */
    RECALLED(0),
    /** Its own lease has expired. */
    EXPIRED(CacheSessions.MAX_OVERHANG_NANOS),
    /** It may have renewed a client's lease just now. */
    STOPPED(CacheSession.MAX_LEASE_NANOS);

    private final long clientLeaseNanos;

    Predecessor(long clientLeaseNanos) {
      this.clientLeaseNanos = clientLeaseNanos;
    }

    /** Returns for how long clients may still use its grants. */
    public long getClientLeaseNanos() {
      return clientLeaseNanos;
    }
  }

  public GrantRegistry(EventLoop loop, Lease lease, LoadMeter meter, long maxBytes) {
    this.loop = loop;
    this.maxBytes = Math.max(MIN_BYTES, maxBytes);
    sessions = new CacheSessions(loop, lease, meter);
  }

  public void start() {
    loop.scheduleRepeating(
        SWEEP_INTERVAL,
        () -> {
          sessions.endIdleSessions();
          sweepTables(tables.stream().filter(GrantTable::isMarked).toList().iterator());
        });
  }

  public CacheSessions getSessions() {
    return sessions;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Clients may use the grants of earlier owners until {@code earlierExpiryNanos}. */
  public GrantTable createTable(CommitLog log, PartitionCache cache, long earlierExpiryNanos) {
    var table =
        new GrantTable(this, loop, log, cache, earlierExpiryNanos - loop.getMonotonicNanos());
    tables.add(table);
    return table;
  }

  /** Returns a number that separates each write's invalidations from all others. */
  long getCause() {
    return cause;
  }

  void advanceCause() {
    cause++;
  }

  void removeTable(GrantTable table) {
    tables.remove(table);
  }

  void recordUse(GrantTable table, long directoryId, DirectoryHolders holders) {
    Usage previous = usages.putLast(holders, new Usage(table, directoryId, holders.getByteCount()));
    byteCount += holders.getByteCount() - (previous == null ? 0 : previous.byteCount);
    if (byteCount > maxBytes && !evictionScheduled) {
      evictionScheduled = true;
      // An invalidation must follow the reply that is being built.
      loop.execute(this::evictDirectories);
    }
  }

  void updateSize(DirectoryHolders holders) {
    Usage previous = Objects.requireNonNull(usages.get(holders));
    usages.put(holders, new Usage(previous.table, previous.directoryId, holders.getByteCount()));
    byteCount += holders.getByteCount() - previous.byteCount;
  }

  /** Returns false if {@code holders} has been removed before. */
  boolean removeDirectory(DirectoryHolders holders) {
    Usage removed = usages.remove(holders);
    byteCount -= removed == null ? 0 : removed.byteCount;
    return removed != null;
  }

  private void evictDirectories() {
    evictionScheduled = false;
    while (byteCount > maxBytes - Math.min(maxBytes / 8, MAX_EVICTION_BYTES)) {
      Map.Entry<DirectoryHolders, Usage> oldest = usages.firstEntry();
      // The owner sees no hits, so the number of holders stands in for popularity.
      if (loop.getRandom().nextInt(oldest.getKey().getMaxHolderCount()) == 0) {
        oldest.getValue().table.evictDirectory(oldest.getValue().directoryId);
      } else {
        usages.putLast(oldest.getKey(), oldest.getValue());
      }
    }
  }

  private void sweepTables(Iterator<GrantTable> remaining) {
    if (remaining.hasNext()) {
      GrantTable table = remaining.next();
      if (tables.contains(table)) {
        table.removeDefunctHolders();
      }
      loop.schedule(TABLE_SWEEP_DELAY, () -> sweepTables(remaining));
    }
  }
}
