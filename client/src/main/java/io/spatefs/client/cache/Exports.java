package io.spatefs.client.cache;

import io.spatefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Hands answers to second-level caches, and has their listeners drop them before a write. */
final class Exports {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int CHECKS_PER_SWEEP = 50;
  private static final long MIN_LISTENER_TIMEOUT_NANOS = 100_000_000;

  /** A smaller difference between the two clocks is within a lease's allowance for drift. */
  private static final long MIN_PAUSE_MICROS = 10_000;

  final List<CacheListener> listeners = new CopyOnWriteArrayList<>();
  private final MetadataCache cache;
  private final EventLoop loop;
  private final ExportGraph graph = new ExportGraph();
  private final Set<OpenExport> openExports = new LinkedHashSet<>();
  private boolean checkScheduled;
  private int checkCount;

  /** The cache's clock minus the monotonic clock, at the last check. */
  private long clockOffsetMicros;

  private final class OpenExport implements Export {
    private final long deadlineNanos;
    private final List<ExportGraph.Node> nodes = new ArrayList<>(1);
    private final List<Batch> waitingBatches = new ArrayList<>();

    OpenExport(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    /** {@code copies} are the grants of {@code key} itself, and those of its inodes. */
    void addKey(
        Key key, long entryId, ExportGraph.@Nullable Node parent, List<? extends Copy> copies) {
      ExportGraph.Node node = graph.openNode(key, parent, deadlineNanos);
      node.markExported(entryId, deadlineNanos);
      nodes.add(node);
      for (Copy copy : copies) {
        if (copy.key.isInode()) {
          ExportGraph.Node inode = graph.openNode(copy.key, null, deadlineNanos);
          inode.addSession(copy.session);
          inode.markExported(CopyTable.getTableId(copy.key), deadlineNanos);
          nodes.add(inode);
        } else {
          node.addSession(copy.session);
        }
      }
    }

    @Override
    public long getDeadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public long getTimeoutNanos() {
      return Math.max(0, deadlineNanos - loop.getMonotonicNanos());
    }

    @Override
    public void close() {
      if (!nodes.isEmpty()) {
        synchronized (cache) {
          if (openExports.remove(this)) {
            waitingBatches.forEach(Batch::removeBlocker);
          }
        }
      }
    }
  }

  /** One call of the listeners. It is complete when they are, or when its exports have expired. */
  private final class Batch {
    private final ExportGraph.Selection selection;
    private final Runnable callback;
    private EventLoop.@Nullable Timer timer;
    private int blockerCount = 1;
    private boolean completed;

    Batch(ExportGraph.Selection selection, Runnable callback) {
      this.selection = selection;
      this.callback = callback;
    }

    void start(long nowNanos) {
      timer =
          cache.scheduleLocked(
              Duration.ofNanos(
                  Math.max(MIN_LISTENER_TIMEOUT_NANOS, selection.expiryNanos - nowNanos)),
              this::complete);
      for (OpenExport export : openExports) {
        if (export.nodes.stream().anyMatch(selection.invalidations::containsKey)) {
          export.waitingBatches.add(this);
          blockerCount++;
        }
      }
      removeBlocker();
    }

    void removeBlocker() {
      if (--blockerCount == 0) {
        // Without the cache's lock, because a listener takes its own.
        loop.execute(this::callListeners);
      }
    }

    private void callListeners() {
      List<Invalidation> keys = List.copyOf(selection.invalidations.values());
      var unused =
          CompletableFuture.allOf(
                  listeners.stream()
                      .map(listener -> listener.invalidate(keys).toCompletableFuture())
                      .toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> cache.executeLocked(this::complete));
    }

    private void complete() {
      if (!completed) {
        completed = true;
        Objects.requireNonNull(timer).cancel();
        selection.markDropped();
        callback.run();
      }
    }
  }

  Exports(MetadataCache cache, EventLoop loop) {
    this.cache = cache;
    this.loop = loop;
  }

  /** Returns an export that may not be cached. */
  Export createExpired() {
    return new OpenExport(loop.getMonotonicNanos());
  }

  /** Exports the names {@code [fromIndex, toIndex)} of a page, and the read's key if not null. */
  Export openExport(CachedRead read, @Nullable Key key, int fromIndex, int toIndex) {
    // In this order, a delay between the two reads shortens the export.
    long nowNanos = loop.getMonotonicNanos();
    long nowMicros = cache.clock.getMicros();
    List<Copy> ancestors = read.copies.subList(0, read.ancestorCount);
    List<CachedRead.PageEntry> entries = new ArrayList<>(toIndex - fromIndex);
    long endMicros = cache.sessions.useCopies(key == null ? ancestors : read.copies, nowMicros);
    for (CachedRead.PageEntry entry : read.pageEntries.subList(fromIndex, toIndex)) {
      if (entry == null) {
        return new OpenExport(nowNanos);
      }
      entries.add(entry);
      endMicros = Math.min(endMicros, cache.sessions.useCopies(entry.listCopies(), nowMicros));
    }
    if (endMicros <= nowMicros) {
      return new OpenExport(nowNanos);
    }
    OpenExport export = new OpenExport(nowNanos + (endMicros - nowMicros) * 1_000);
    ExportGraph.Node parent = null;
    for (Copy ancestor : ancestors) {
      parent = graph.openAncestor(ancestor, parent, export.deadlineNanos);
    }
    if (key != null) {
      export.addKey(
          key, read.entryId, parent, read.copies.subList(read.ancestorCount, read.copies.size()));
    }
    for (CachedRead.PageEntry entry : entries) {
      export.addKey(entry.name().key, entry.name().id, parent, entry.listCopies());
    }
    if (!export.nodes.isEmpty()) {
      openExports.add(export);
    }
    if (!checkScheduled) {
      checkScheduled = true;
      clockOffsetMicros = nowMicros - nowNanos / 1_000;
      cache.executeLocked(this::checkExports);
    }
    return export;
  }

  /** Runs {@code callback}, possibly inline, once no export depends on the keys and directories. */
  void invalidateKeys(List<Key> keys, List<Long> directoryIds, Runnable callback) {
    invalidateNodes(graph.findNodes(keys, directoryIds), callback);
  }

  void invalidateSession(CacheSession session, Runnable callback) {
    invalidateNodes(graph.findNodes(node -> node.hasSession(session)), callback);
  }

  void invalidateAll(Runnable callback) {
    invalidateNodes(graph.findNodes(node -> true), callback);
    loop.execute(() -> listeners.forEach(CacheListener::invalidateAll));
  }

  private void invalidateNodes(List<ExportGraph.Node> roots, Runnable callback) {
    if (!roots.isEmpty() && !listeners.isEmpty()) {
      long nowNanos = loop.getMonotonicNanos();
      ExportGraph.Selection selection = graph.new Selection(roots, nowNanos);
      if (!selection.invalidations.isEmpty()) {
        new Batch(selection, callback).start(nowNanos);
        return;
      }
    }
    callback.run();
  }

  /**
   * A suspension stops the monotonic clock, by which exports expire, while their leases run out.
   */
  private void checkExports() {
    long nowMicros = cache.clock.getMicros();
    long nowNanos = loop.getMonotonicNanos();
    long offsetMicros = nowMicros - nowNanos / 1_000;
    if (offsetMicros - clockOffsetMicros > MIN_PAUSE_MICROS) {
      clockOffsetMicros = offsetMicros;
      invalidateAll(() -> {});
    }
    if (++checkCount % CHECKS_PER_SWEEP == 0) {
      graph.removeExpired(nowNanos);
    }
    checkScheduled = !graph.isEmpty();
    if (checkScheduled) {
      cache.scheduleLocked(CHECK_INTERVAL, this::checkExports);
    }
  }
}
