package io.spatefs.client.session;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.OutcomeUnknownException;
import io.spatefs.client.RetryableException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Pin;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRequest;
import io.spatefs.protocol.wire.SessionUpdate;
import io.spatefs.protocol.wire.Status;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The session that keeps a client's pins, writers and locks (K1). It is opened on demand, renewed
 * in the background, and closed when nothing has used it for one renewal interval. If it expires, a
 * new one takes its place and gets the pins. Thread-safe.
 */
public final class LeasedSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeasedSession.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);
  private static final int RENEWALS_PER_TIMEOUT = 4;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  /** A burst of opens ends after one such interval without any. */
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(150);

  private final SpateClient client;
  private final Duration timeout;
  private final DelayedTask renewalTask;
  private final DelayedTask idleCheckTask =
      new DelayedTask(IDLE_CHECK_INTERVAL, this::endBurstIfIdle);

  /** Serializes the requests that open, update or close. It is acquired before the monitor. */
  private final Object updateLock = new Object();

  /** Registered during a burst. A hold that outlived this process would delay all collection. */
  private final Thread shutdownHook = new Thread(this::close, "spate-session-shutdown");

  // Guarded by this.
  private boolean shutdownHookRegistered;
  private final PinTable pins = new PinTable();
  private @Nullable SessionCredential credential;
  private long renewalNanos;
  private int referenceCount;
  private boolean openedSinceCheck;
  private boolean usedSinceRenewal;

  /** Renews often enough for the collector's timeouts in {@code settings}. */
  public LeasedSession(SpateClient client, Settings settings) {
    this.client = client;
    timeout = settings.getDuration(Setting.CONTENT_LEASE_TIMEOUT);
    renewalTask = new DelayedTask(getRenewalInterval(settings), this::renewOrClose);
  }

  public static Duration getRenewalInterval(Settings settings) {
    Duration interval =
        Collections.min(
            List.of(
                MAX_INTERVAL,
                settings.getDuration(Setting.CONTENT_RETENTION).dividedBy(RENEWALS_PER_TIMEOUT),
                settings
                    .getDuration(Setting.CONTENT_LEASE_TIMEOUT)
                    .dividedBy(RENEWALS_PER_TIMEOUT)));
    return Collections.max(List.of(MIN_INTERVAL, interval));
  }

  /** Returns the id of the open session, or 0. It changes if the session has expired. */
  public synchronized long getId() {
    return credential == null ? 0 : credential.getId();
  }

  /** Sets the pin of {@code holder}, which covers all later versions too. Sends no request. */
  public synchronized void pinFile(Object holder, long fileId, long version) {
    pins.setPin(holder, Pin.newBuilder().setFileId(fileId).setVersion(version).build());
    recordUse();
  }

  /**
   * Returns when the collector respects the pin of {@code holder}, even if this process freezes.
   * Concurrent calls share a request.
   */
  public void awaitPin(Object holder) throws SpateException {
    synchronized (this) {
      pins.recordOpen();
      setShutdownHook(true);
      openedSinceCheck = true;
    }
    try {
      updateUntil(() -> pins.isCovered(holder));
    } finally {
      idleCheckTask.schedule();
    }
  }

  public synchronized void unpinFile(Object holder) {
    pins.setPin(holder, null);
    idleCheckTask.schedule();
  }

  /** Keeps the session open for a writer or a lock session, until {@link #removeReference}. */
  public synchronized void addReference() {
    referenceCount++;
    recordUse();
  }

  public synchronized void removeReference() {
    referenceCount--;
  }

  /**
   * Opens the session, and binds the client's new handles to it. The caller must have added a
   * reference.
   */
  public void bindHandles() throws SpateException {
    awaitCredential();
    client.getAsyncClient().setHandleSession(this::getCredential);
  }

  private synchronized SessionCredential getCredential() {
    return credential == null ? SessionCredential.getDefaultInstance() : credential;
  }

  /** Opens the session if necessary. The caller must have added a reference. */
  public SessionCredential awaitCredential() throws SpateException {
    return updateUntil(() -> true);
  }

  /**
   * Sends one renewal, which waits for no earlier request. Returns the ids of the session's lock
   * sessions, which are none if it has ended.
   */
  public List<Long> sendRenewal() throws SpateException {
    SessionCredential renewed;
    synchronized (this) {
      renewed = credential;
    }
    ClientReply reply =
        renewed == null
            ? null
            : sendRequest(SessionRequests.changeSession(renewed, SessionRequest.Action.RENEW));
    if (reply == null) {
      storeChanges();
      return List.of();
    }
    return reply.getSession().getLockSessionIdsList();
  }

  /**
   * Waits briefly for the session to end or, if it is still in use, for its pins to be current. A
   * later use opens it again.
   */
  @Override
  public void close() {
    CompletableFuture.runAsync(
            () -> {
              try {
                if (!closeIfUnused()) {
                  endBurst();
                }
              } catch (SpateException | IllegalStateException e) {
                LOGGER.debug("the session is left to expire", e);
              }
            },
            DelayedTask.THREADS)
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private void recordUse() {
    usedSinceRenewal = true;
    renewalTask.schedule();
  }

  /** Sends updates until the session is open and {@code condition} holds. */
  private SessionCredential updateUntil(BooleanSupplier condition) throws SpateException {
    // After a long suspension the session may have expired, which only a request can tell.
    long minRenewalNanos = System.nanoTime() - timeout.toNanos() / 2;
    while (true) {
      SessionCredential current = findCredential(condition, minRenewalNanos);
      if (current != null) {
        return current;
      }
      synchronized (updateLock) {
        if (findCredential(condition, minRenewalNanos) == null) {
          sendUpdate();
        }
      }
    }
  }

  private synchronized @Nullable SessionCredential findCredential(
      BooleanSupplier condition, long minRenewalNanos) {
    return renewalNanos - minRenewalNanos >= 0 && condition.getAsBoolean() ? credential : null;
  }

  private void endBurstIfIdle() throws SpateException {
    synchronized (this) {
      if (openedSinceCheck) {
        openedSinceCheck = false;
        idleCheckTask.schedule();
        return;
      }
    }
    try {
      endBurst();
    } finally {
      synchronized (this) {
        setShutdownHook(openedSinceCheck);
      }
    }
  }

  private void setShutdownHook(boolean registered) {
    try {
      if (registered && !shutdownHookRegistered) {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
      } else if (!registered && shutdownHookRegistered) {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    } catch (IllegalStateException e) {
      LOGGER.debug("the JVM is already shutting down", e);
    }
    shutdownHookRegistered = registered;
  }

  private void endBurst() throws SpateException {
    synchronized (updateLock) {
      synchronized (this) {
        pins.endBurst();
        if (!pins.hasChanges()) {
          return;
        }
      }
      storeChanges();
    }
  }

  private void renewOrClose() throws SpateException {
    boolean used;
    synchronized (this) {
      used = usedSinceRenewal && credential != null;
      usedSinceRenewal = false;
    }
    if (used || !closeIfUnused()) {
      storeChanges();
      renewalTask.schedule();
    }
  }

  private boolean closeIfUnused() throws SpateException {
    synchronized (updateLock) {
      SessionCredential closed;
      synchronized (this) {
        if (referenceCount > 0 || !pins.isEmpty()) {
          return false;
        }
        closed = credential;
        clearCredential();
      }
      if (closed != null) {
        sendRequest(SessionRequests.changeSession(closed, SessionRequest.Action.CLOSE));
      }
      return true;
    }
  }

  private void storeChanges() throws SpateException {
    synchronized (updateLock) {
      boolean complete;
      do {
        complete = sendUpdate();
      } while (!complete);
    }
  }

  /**
   * Opens or renews the session, under updateLock. Returns whether all earlier changes are stored.
   */
  private boolean sendUpdate() throws SpateException {
    ClientRequest.Builder request;
    SessionUpdate update;
    boolean complete;
    synchronized (this) {
      request =
          credential == null
              ? SessionRequests.changeSession(generateCredential(), SessionRequest.Action.OPEN)
              : SessionRequests.changeSession(credential, SessionRequest.Action.RENEW);
      complete = pins.fitsOneUpdate();
      update = pins.beginUpdate();
    }
    SessionCredential sent = request.getChangeSessionBuilder().setUpdate(update).getSession();
    long requestNanos = System.nanoTime();
    ClientReply reply;
    try {
      reply = sendRequest(request);
    } catch (SpateException e) {
      synchronized (this) {
        pins.failUpdate();
      }
      throw e;
    }
    synchronized (this) {
      if (reply == null) {
        clearCredential();
        return false;
      }
      credential = sent.toBuilder().setId(reply.getSession().getSessionId()).build();
      renewalNanos = requestNanos;
      pins.confirmUpdate(update, reply.getTimestampMicros());
      renewalTask.schedule();
      return complete;
    }
  }

  /** Returns null if the session has ended. */
  private @Nullable ClientReply sendRequest(ClientRequest.Builder request) throws SpateException {
    try {
      return client.execute(request);
    } catch (OutcomeUnknownException e) {
      // The caller's own operation has had no effect, and the next update supersedes this one.
      throw new RetryableException(
          Status.UNAVAILABLE, "the session was not updated: " + e.getMessage());
    } catch (OperationFailedException e) {
      if (e.getStatus() != Status.SESSION_ENDED) {
        throw e;
      }
      return null;
    }
  }

  private void clearCredential() {
    credential = null;
    pins.clearStoredState();
  }

  private static SessionCredential generateCredential() {
    byte[] secret = new byte[ExtentMap.KEY_BYTES];
    RANDOM.nextBytes(secret);
    return SessionCredential.newBuilder()
        .setId(RANDOM.nextInt(SessionKeys.SLOT_COUNT))
        .setSecret(ByteString.copyFrom(secret))
        .build();
  }
}
