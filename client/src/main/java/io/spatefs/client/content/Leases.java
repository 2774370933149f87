package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the collector, in the background, that a client's open files are in use: it renews their
 * writers and pins their versions. A file that is open only briefly costs no request, because its
 * bytes outlive it by {@code content.retention} anyway. Thread-safe.
 */
final class Leases {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leases.class);
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);
  private static final int RENEWALS_PER_TIMEOUT = 4;
  private static final int MAX_PINS_PER_REQUEST = 2000;
  private static final int MAX_PENDING_TASKS = 256;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "spate-content-lease");
            thread.setDaemon(true);
            return thread;
          });

  private final SpateClient client;
  private final Duration interval;
  private final Semaphore taskPermits = new Semaphore(MAX_PENDING_TASKS);
  private final Set<WriterRegistration> writers = ConcurrentHashMap.newKeySet();
  private final Map<FileView, Pin> pins = new ConcurrentHashMap<>();
  private final AtomicBoolean timerRunning = new AtomicBoolean();
  private final AtomicBoolean pinUpdateQueued = new AtomicBoolean();

  /** The files in the stored pin sets, and the tokens of those sets. */
  private final Set<FileView> storedFiles = ConcurrentHashMap.newKeySet();

  private final List<ByteString> storedTokens = new ArrayList<>();

  private interface Request {
    void send() throws SpateException;
  }

  Leases(SpateClient client, Settings settings) {
    this.client = client;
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

  void pinFile(FileView file, FileSnapshot snapshot) {
    pins.put(
        file,
        Pin.newBuilder()
            .setFileId(snapshot.attributes().getId())
            .setVersion(snapshot.getVersion())
            .build());
    startTimer();
  }

  void unpinFile(FileView file) {
    pins.remove(file);
    if (storedFiles.remove(file) && !pinUpdateQueued.getAndSet(true)) {
      sendInBackground(this::storePins);
    }
  }

  void addWriter(WriterRegistration writer) {
    writers.add(writer);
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

  /** Stores the pins of all open files. New sets are stored before the old ones are deleted. */
  synchronized void storePins() throws SpateException {
    pinUpdateQueued.set(false);
    storedFiles.addAll(pins.keySet());
    List<Pin> current = pins.values().stream().distinct().toList();
    int oldCount = storedTokens.size();
    if (!current.isEmpty() && current.size() <= MAX_PINS_PER_REQUEST && oldCount > 0) {
      sendPinSet(storedTokens.get(--oldCount), current);
    } else {
      for (int start = 0; start < current.size(); start += MAX_PINS_PER_REQUEST) {
        ByteString token = ContentCalls.generateKey();
        storedTokens.add(token);
        sendPinSet(
            token, current.subList(start, Math.min(current.size(), start + MAX_PINS_PER_REQUEST)));
      }
    }
    for (; oldCount > 0; oldCount--) {
      sendPinSet(storedTokens.get(0), List.of());
      storedTokens.remove(0);
    }
    storedFiles.retainAll(pins.keySet());
  }

  /** Waits briefly for the requests of closed files. What they do not end will expire. */
  void awaitRequests() {
    try {
      if (taskPermits.tryAcquire(MAX_PENDING_TASKS, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        taskPermits.release(MAX_PENDING_TASKS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendPinSet(ByteString token, List<Pin> setPins) throws SpateException {
    // The path is never resolved. It only spreads the clients over the partitions.
    SpatePath path = SpatePath.parse("/" + HexFormat.of().formatHex(token.toByteArray()) + "/pins");
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(path.encode());
    request.getPinFilesBuilder().setToken(token).addAllPins(setPins);
    client.execute(request);
  }

  private void startTimer() {
    if (!pins.isEmpty() && !timerRunning.getAndSet(true)) {
      CompletableFuture.delayedExecutor(interval.toNanos(), TimeUnit.NANOSECONDS, THREADS)
          .execute(this::renewLeases);
    }
  }

  private void renewLeases() {
    try {
      sendAndLog(this::storePins);
      for (WriterRegistration writer : writers) {
        if (writer.isIdleFor(interval)) {
          sendAndLog(() -> renewWriter(writer));
        }
      }
    } catch (IllegalStateException e) {
      LOGGER.debug("the client was closed before its files", e);
      return;
    }
    timerRunning.set(false);
    startTimer();
  }

  private void renewWriter(WriterRegistration writer) throws SpateException {
    try {
      writer.renewLease();
    } catch (OperationFailedException e) {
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
