package io.spatefs.fuse;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.client.cache.CacheListener;
import io.spatefs.client.cache.Invalidation;
import io.spatefs.fuse.KernelCopy.Grant;
import io.spatefs.fuse.libfuse.Errno;
import io.spatefs.fuse.libfuse.ErrnoException;
import io.spatefs.fuse.libfuse.FuseSession;
import io.spatefs.fuse.libfuse.InodeNumbers;
import io.spatefs.fuse.libfuse.MetadataReply;
import io.spatefs.fuse.libfuse.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the names and attributes that the kernel may have cached, and invalidates them before
 * they change. See journal/mount-kernel-cache.md.
 */
final class KernelCache implements CacheListener {
  private static final int NOTIFIER_THREAD_COUNT = 32;

  /** With its export in the client's cache, a copy takes about 400 bytes: a tenth of the heap. */
  private static final long MAX_COPY_COUNT = Runtime.getRuntime().maxMemory() / 4_000;

  /** A name in the directory {@code id} or, if it is empty, the attributes of that inode. */
  record Key(long id, String name) {
    static Key ofName(InodeTable.Link link) {
      return new Key(link.parent().getId(), link.name());
    }

    static Key ofAttributes(long id) {
      return new Key(id, "");
    }

    @Override
    public int hashCode() {
      // The low bits of an id are its partition's, so many ids share them.
      return Long.hashCode(InodeNumbers.fromEntryId(id)) + 31 * name.hashCode();
    }
  }

  /** A change by this mount. Until it is closed, its keys get no timeouts. */
  interface Change extends AutoCloseable {
    @Override
    void close();
  }

  private record Notification(Key key, KernelCopy copy, List<Grant> grants) {
    /** The invalidation of a name takes its directory's lock. */
    boolean mayBlock() {
      return !key.name().isEmpty()
          || !grants.stream().allMatch(grant -> grant.progress().isApplied());
    }
  }

  private final Supplier<FuseSession> session;
  private final Map<Key, KernelCopy> copies = new ConcurrentHashMap<>();
  private final ThreadFactory threads =
      Thread.ofPlatform().daemon().name("spate-kernel-cache-", 0).factory();
  private final ExecutorService notifiers =
      Executors.newFixedThreadPool(NOTIFIER_THREAD_COUNT, threads);

  KernelCache(Supplier<FuseSession> session) {
    this.session = session;
    long intervalNanos = KernelCopy.RETENTION_NANOS / 2;
    var _ =
        Executors.newSingleThreadScheduledExecutor(threads)
            .scheduleWithFixedDelay(
                this::removeObsoleteCopies, intervalNanos, intervalNanos, NANOSECONDS);
  }

  /** Records a lookup, and returns the copy of its name. */
  KernelCopy recordLookup(Request request, InodeTable.Link link) {
    long nowNanos = System.nanoTime();
    return updateCopy(
        Key.ofName(link), copy -> copy.recordLookup(request.getThread().id(), nowNanos));
  }

  /** Returns whether the reply of {@code grant} may have a timeout. */
  boolean tryAddGrant(Key key, Grant grant) {
    if (copies.size() >= MAX_COPY_COUNT && !copies.containsKey(key)) {
      return false;
    }
    AtomicBoolean added = new AtomicBoolean();
    updateCopy(key, copy -> added.set(copy.tryAddGrant(grant, System.nanoTime())));
    return added.get() && !isChanging(key.id());
  }

  /** Returns whether this mount has changed the name within {@link KernelCopy#RETENTION_NANOS}. */
  boolean hasRecentChange(InodeTable.Link link) {
    KernelCopy copy = copies.get(Key.ofName(link));
    return copy != null && copy.hasRecentChange(System.nanoTime());
  }

  boolean isRevoking(InodeTable.Link link) {
    KernelCopy copy = copies.get(Key.ofName(link));
    return copy != null && copy.isRevoking(System.nanoTime());
  }

  @Override
  public CompletableFuture<?> invalidate(List<Invalidation> keys) {
    Map<Long, List<Notification>> batches = new HashMap<>();
    List<Notification> deferred = new ArrayList<>();
    for (Invalidation key : keys) {
      // This mount's change of a directory holds its lock, and leaves the names in it as they are.
      List<Notification> batch =
          key.indirect() && !key.name().isEmpty() && isChanging(key.directoryId())
              ? deferred
              : batches.computeIfAbsent(key.directoryId(), _ -> new ArrayList<>());
      addNotification(batch, new Key(key.directoryId(), key.name()));
      addNotification(batch, Key.ofAttributes(key.entryId()));
    }
    var _ = sendBatch(deferred);
    return CompletableFuture.allOf(
        batches.values().stream().map(this::sendBatch).toArray(CompletableFuture[]::new));
  }

  /** Returns when the kernel's copies of a file are invalid or have expired. */
  void invalidateFile(long id, InodeTable.@Nullable Link link) {
    List<Notification> batch = new ArrayList<>();
    if (link != null) {
      addNotification(batch, Key.ofName(link));
    }
    addNotification(batch, Key.ofAttributes(id));
    sendBatch(batch).join();
  }

  /**
   * Ensures that the kernel has no valid copy of the names that {@code request} changes. Its caller
   * holds their directories' locks, so a notification would block.
   *
   * @param restartable whether the kernel repeats the system call after {@code ESTALE}
   * @throws ErrnoException {@code ESTALE}, to have the names looked up again, without a timeout
   */
  Change beginNameChange(Request request, boolean restartable, List<InodeTable.Link> links)
      throws ErrnoException {
    List<KernelCopy> changed =
        links.stream().map(link -> beginChange(request, Key.ofName(link))).toList();
    Change change = () -> changed.forEach(KernelCopy::endChange);
    if (getRemainingNanos(changed) > 0
        && restartable
        && links.stream().noneMatch(link -> link.parent().alias.hasExtraNodeIds())
        && request.getThread().isObservable()
        && !request.getProgress().isRestarted()
        && changed.stream().allMatch(copy -> awaitApplied(copy, copy.listGrants()))) {
      long nowNanos = System.nanoTime();
      changed.forEach(copy -> copy.startRevocation(nowNanos));
      change.close();
      throw new ErrnoException(Errno.ESTALE);
    }
    awaitExpiry(changed);
    changed.forEach(copy -> copy.removeGrants(copy.listGrants()));
    return change;
  }

  /** Begins a change of the inodes {@code ids}, whose locks the caller of {@code request} holds. */
  Change beginInodeChange(Request request, List<Long> ids) {
    List<KernelCopy> changed =
        ids.stream().map(id -> beginChange(request, Key.ofAttributes(id))).toList();
    return () -> changed.forEach(KernelCopy::endChange);
  }

  /** Waits until the names in a directory have expired. A change of it must have begun. */
  void awaitNameExpiry(long directoryId) {
    awaitExpiry(
        copies.entrySet().stream()
            .filter(entry -> entry.getKey().id() == directoryId && !entry.getKey().name().isEmpty())
            .map(Map.Entry::getValue)
            .toList());
  }

  private KernelCopy beginChange(Request request, Key key) {
    return updateCopy(key, copy -> copy.beginChange(request.getThread().id(), System.nanoTime()));
  }

  /** Runs {@code update} atomically with respect to {@link #removeObsoleteCopies}. */
  private KernelCopy updateCopy(Key key, Consumer<KernelCopy> update) {
    return copies.compute(
        key,
        (_, existing) -> {
          long nowNanos = System.nanoTime();
          KernelCopy copy = existing == null ? new KernelCopy(nowNanos) : existing;
          copy.recordUse(nowNanos);
          update.accept(copy);
          return copy;
        });
  }

  private boolean isChanging(long id) {
    KernelCopy copy = copies.get(Key.ofAttributes(id));
    return copy != null && copy.isChanging();
  }

  private void addNotification(List<Notification> batch, Key key) {
    KernelCopy copy = copies.get(key);
    List<Grant> grants = copy == null ? List.of() : copy.listGrants();
    if (copy != null && !grants.isEmpty()) {
      batch.add(new Notification(key, copy, grants));
    }
  }

  /** The result completes when the copies are invalid or, if a notification blocks, expired. */
  private CompletableFuture<Void> sendBatch(List<Notification> batch) {
    Runnable sender = () -> batch.forEach(this::sendNotification);
    if (batch.stream().noneMatch(Notification::mayBlock)) {
      return CompletableFuture.runAsync(sender, Runnable::run);
    }
    long remainingNanos = getRemainingNanos(batch.stream().map(Notification::copy).toList());
    return CompletableFuture.runAsync(sender, notifiers)
        .copy()
        .completeOnTimeout(null, remainingNanos + MetadataReply.MARGIN_NANOS, NANOSECONDS);
  }

  private void sendNotification(Notification notification) {
    boolean applied = awaitApplied(notification.copy(), notification.grants());
    Key key = notification.key();
    if (key.name().isEmpty()) {
      session.get().invalidateAttributes(key.id());
    } else {
      session.get().expireName(key.id(), key.name());
    }
    if (applied) {
      notification.copy().removeGrants(notification.grants());
    }
  }

  /** Returns false if {@code copy} expires before the kernel has applied {@code grants}. */
  private static boolean awaitApplied(KernelCopy copy, List<Grant> grants) {
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + copy.getRemainingNanos(nowNanos);
    return grants.stream()
        .allMatch(grant -> grant.progress().awaitApplied(grant.mayBlock(), deadlineNanos));
  }

  private static void awaitExpiry(List<KernelCopy> expiring) {
    Uninterruptibles.sleepUninterruptibly(getRemainingNanos(expiring), NANOSECONDS);
  }

  private static long getRemainingNanos(List<KernelCopy> expiring) {
    long nowNanos = System.nanoTime();
    return expiring.stream().mapToLong(copy -> copy.getRemainingNanos(nowNanos)).max().orElse(0);
  }

  private void removeObsoleteCopies() {
    long nowNanos = System.nanoTime();
    copies.forEach(
        (key, candidate) -> {
          if (candidate.isObsolete(nowNanos)) {
            copies.computeIfPresent(key, (_, copy) -> copy.isObsolete(nowNanos) ? null : copy);
          }
        });
  }
}
