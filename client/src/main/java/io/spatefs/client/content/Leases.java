package io.spatefs.client.content;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the collector that a client's open files are in use: it pins their versions, and renews the
 * pins and the writers in the background. Thread-safe.
 */
final class Leases {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leases.class);
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);

  /** A burst of opens ends after one such interval without any. */
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(150);

  private static final Duration PIN_RELEASE_DELAY = Duration.ofMillis(300);

  private static final int RENEWALS_PER_TIMEOUT = 4;
  private static final int MAX_RETAINED_PIN_COUNT = 256;
  private static final int MAX_PENDING_TASKS = 256;
  private static final int MAX_PARALLEL_RENEWALS = 64;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "spate-content-lease");
            thread.setDaemon(true);
            return thread;
          });

  private final RequestExecutor executor;
  private final Duration interval;
  private final Semaphore taskPermits = new Semaphore(MAX_PENDING_TASKS);
  private final Set<WriterRegistration> writers = ConcurrentHashMap.newKeySet();
  private final List<PinGroup> groups = new CopyOnWriteArrayList<>();
  private final Map<Object, PinHolder> holdersByFile = new ConcurrentHashMap<>();

  /** Of closed files, by file id. The oldest comes first. Guarded by itself. */
  private final Map<Long, PinHolder> retainedHolders = new LinkedHashMap<>();

  private volatile int maxRetainedCount;
  private volatile boolean pinningAllFiles;
  private final AtomicBoolean renewalScheduled = new AtomicBoolean();
  private final AtomicBoolean idleCheckScheduled = new AtomicBoolean();

  private final AtomicBoolean releaseScheduled = new AtomicBoolean();

  private interface Request {
    void send() throws SpateException;
  }

  /** Identifies a pin in its group. It can pass from a closed file to a later open of that file. */
  private final class PinHolder {
    final PinGroup group;
    volatile Pin pin;
    volatile boolean awaited;
    long closeNanos;

    PinHolder(Pin pin) {
      this.pin = pin;
      group = assignGroup(this, pin);
    }
  }

  Leases(RequestExecutor executor, Settings settings) {
    this.executor = executor;
    interval = getInterval(settings);
  }

  static Duration getInterval(Settings settings) {
    Duration timeout =
        Collections.min(
            List.of(
                settings.getDuration(Setting.CONTENT_RETENTION),
                settings.getDuration(Setting.CONTENT_LEASE_TIMEOUT)));
    Duration interval =
        Collections.min(List.of(MAX_INTERVAL, timeout.dividedBy(RENEWALS_PER_TIMEOUT)));
    return Collections.max(List.of(MIN_INTERVAL, interval));
  }

  /** See {@link FileContents#enableMountPins}. */
  void enableMountPins() {
    maxRetainedCount = MAX_RETAINED_PIN_COUNT;
    pinningAllFiles = true;
  }

  /** Returns whether a file needs its pin even if all bytes of its version are in memory. */
  boolean isPinningAllFiles() {
    return pinningAllFiles;
  }

  /** Pins {@code snapshot} for {@code file}. A stored pin covers all later versions too. */
  void pinFile(Object file, FileSnapshot snapshot) {
    Pin pin =
        Pin.newBuilder()
            .setFileId(snapshot.attributes().getId())
            .setVersion(snapshot.getVersion())
            .setPinKey(snapshot.getPinKey())
            .build();
    PinHolder holder = holdersByFile.computeIfAbsent(file, key -> acquireHolder(pin));
    holder.pin = pin;
    holder.group.putPin(holder, pin);
    scheduleRenewal();
  }

  /** Returns when the collector respects the pin of {@code file}, even if this process freezes. */
  void awaitPin(Object file) throws SpateException {
    try {
      PinHolder holder = Objects.requireNonNull(holdersByFile.get(file));
      holder.group.awaitStored(holder);
      holder.awaited = true;
    } finally {
      scheduleIdleCheck();
    }
  }

  void unpinFile(Object file) {
    PinHolder holder = holdersByFile.remove(file);
    if (holder == null) {
      return;
    }
    synchronized (retainedHolders) {
      holder.closeNanos = System.nanoTime();
      if (!holder.awaited || retainedHolders.putIfAbsent(holder.pin.getFileId(), holder) != null) {
        removePin(holder);
      }
    }
    trimRetainedPins();
  }

  /** Ends the retained pin of a deleted file soon, so that it delays no purge of the trash. */
  void releaseRetainedPin(long fileId) {
    synchronized (retainedHolders) {
      PinHolder holder = retainedHolders.remove(fileId);
      if (holder != null) {
        removePin(holder);
        scheduleTask(releaseScheduled, PIN_RELEASE_DELAY, this::storePins);
      }
    }
  }

  void addWriter(WriterRegistration writer) {
    writers.add(writer);
  }

  boolean isRecentlyRenewed(WriterRegistration writer) {
    return !writer.isIdleFor(interval);
  }

  /** Stops renewing {@code writer}, which expires unless it has ended. */
  void removeWriter(WriterRegistration writer) {
    writers.remove(writer);
  }

  /** Ends a registration in the background: it publishes nothing, so no caller has to wait. */
  void releaseWriter(WriterRegistration writer) {
    writers.remove(writer);
    sendInBackground(writer::unregister);
  }

  /** Waits briefly for the requests of closed files. What they do not end will expire. */
  void awaitRequests() {
    maxRetainedCount = 0;
    trimRetainedPins();
    groups.forEach(group -> sendInBackground(group::endBurst));
    try {
      if (taskPermits.tryAcquire(MAX_PENDING_TASKS, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        taskPermits.release(MAX_PENDING_TASKS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private PinHolder acquireHolder(Pin pin) {
    synchronized (retainedHolders) {
      PinHolder retained = retainedHolders.get(pin.getFileId());
      if (retained != null && retained.pin.getVersion() <= pin.getVersion()) {
        retainedHolders.remove(pin.getFileId());
        return retained;
      }
    }
    return new PinHolder(pin);
  }

  private void trimRetainedPins() {
    synchronized (retainedHolders) {
      for (var holders = retainedHolders.values().iterator(); holders.hasNext(); ) {
        PinHolder eldest = holders.next();
        if (retainedHolders.size() <= maxRetainedCount
            && System.nanoTime() - eldest.closeNanos < interval.toNanos()) {
          return;
        }
        holders.remove();
        removePin(eldest);
      }
    }
  }

  private void removePin(PinHolder holder) {
    holder.group.removePin(holder);
    scheduleIdleCheck();
  }

  private synchronized PinGroup assignGroup(Object file, Pin pin) {
    for (int index = 0; ; index++) {
      if (index == groups.size()) {
        groups.add(new PinGroup(executor, /* predictingBursts= */ pinningAllFiles));
      }
      if (groups.get(index).putPin(file, pin)) {
        return groups.get(index);
      }
    }
  }

  private void scheduleIdleCheck() {
    scheduleTask(idleCheckScheduled, IDLE_CHECK_INTERVAL, this::endIdleBursts);
  }

  private void scheduleRenewal() {
    scheduleTask(renewalScheduled, interval, this::renewLeases);
  }

  /** Runs {@code task} after {@code delay}, unless a run that has not begun is scheduled. */
  private static void scheduleTask(AtomicBoolean scheduled, Duration delay, Runnable task) {
    if (scheduled.getAndSet(true)) {
      return;
    }
    CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, THREADS)
        .execute(
            () -> {
              // During an outage, at most one more run waits here.
              synchronized (scheduled) {
                scheduled.set(false);
                try {
                  task.run();
                } catch (IllegalStateException | CompletionException e) {
                  LOGGER.debug("the client was closed before its files", e);
                }
              }
            });
  }

  private void endIdleBursts() {
    for (PinGroup group : groups) {
      sendAndLog(
          () -> {
            if (!group.endBurstIfIdle()) {
              scheduleIdleCheck();
            }
          });
    }
  }

  private void renewLeases() {
    trimRetainedPins();
    boolean needed = storePins();
    renewIdleWriters();
    if (needed || !writers.isEmpty()) {
      scheduleRenewal();
    }
  }

  /** Returns whether they need another renewal. */
  private boolean storePins() {
    boolean needed = false;
    for (PinGroup group : groups) {
      try {
        needed |= group.storePins();
      } catch (SpateException e) {
        LOGGER.debug("a pin set was not renewed", e);
        needed = true;
      }
    }
    return needed;
  }

  /** In parallel, because one commit after another would not reach all writers in time. */
  private void renewIdleWriters() {
    Queue<WriterRegistration> idleWriters = new ConcurrentLinkedQueue<>();
    writers.stream().filter(writer -> writer.isIdleFor(interval)).forEach(idleWriters::add);
    Runnable worker =
        () ->
            Stream.generate(idleWriters::poll)
                .takeWhile(Objects::nonNull)
                .forEach(writer -> sendAndLog(() -> renewWriter(writer)));
    CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(worker, THREADS))
                .limit(Math.min(idleWriters.size(), MAX_PARALLEL_RENEWALS))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void renewWriter(WriterRegistration writer) throws SpateException {
    try {
      writer.renewLease();
    } catch (OperationFailedException e) {
      // Any other refusal, such as that of an expired token, may end.
      if (e.getStatus() != Status.NOT_FOUND && e.getStatus() != Status.ID_MISMATCH) {
        throw e;
      }
      // The writer's next commit gets the same error.
      writers.remove(writer);
    }
  }

  private void sendInBackground(Request request) {
    taskPermits.acquireUninterruptibly();
    THREADS.execute(
        () -> {
          try {
            sendAndLog(request);
          } catch (IllegalStateException e) {
            LOGGER.debug("the client was closed before a lease was ended", e);
          } finally {
            taskPermits.release();
          }
        });
  }

  private static void sendAndLog(Request request) {
    try {
      request.send();
    } catch (SpateException e) {
      LOGGER.debug("a lease was not renewed or ended", e);
    }
  }
}
