package io.spatefs.client.session;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends the registrations of writers in the background. Each request is repeated until it has an
 * outcome, because a registration lasts as long as its session. Thread-safe.
 */
public final class WriterReleases {
  private static final int MAX_PENDING_COUNT = 256;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private final SpateClient client;
  private final LeasedSession session;
  private final Settings settings;
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final Map<ByteString, ClientRequest.Builder> expiriesByToken = new ConcurrentHashMap<>();

  public WriterReleases(SpateClient client, LeasedSession session, Settings settings) {
    this.client = client;
    this.session = session;
    this.settings = settings;
  }

  /** Sends {@code release}, and then removes the writer's reference to the session. */
  public void sendRelease(ClientRequest.Builder release) {
    permits.acquireUninterruptibly();
    var unused =
        CompletableFuture.completedFuture(release.clone())
            .thenCompose(client.getAsyncClient()::execute)
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null || isEnded(failure.getCause())) {
                    session.removeReference();
                  } else {
                    scheduleRelease(release, LeasedSession.getRenewalInterval(settings));
                  }
                  permits.release();
                });
  }

  /** Ends an abandoned writer after {@code content.lease.timeout}, as if its client had died. */
  public void scheduleExpiry(int partition, ByteString token, long sessionId) {
    ClientRequest.Builder expiry = SessionRequests.expireWriter(partition, token, sessionId);
    if (expiriesByToken.put(token, expiry) != null) {
      session.removeReference();
    }
    new DelayedTask(
            settings.getDuration(Setting.CONTENT_LEASE_TIMEOUT),
            () -> {
              if (expiriesByToken.remove(token, expiry)) {
                sendRelease(expiry);
              }
            })
        .schedule();
  }

  /** Records that a repeated call continues the writer with {@code token}, if it was abandoned. */
  public void cancelExpiry(ByteString token) {
    if (expiriesByToken.remove(token) != null) {
      session.removeReference();
    }
  }

  /** Waits briefly for the requests of {@link #sendRelease}. */
  public void awaitReleases() {
    try {
      if (permits.tryAcquire(MAX_PENDING_COUNT, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        permits.release(MAX_PENDING_COUNT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void scheduleRelease(ClientRequest.Builder release, Duration delay) {
    new DelayedTask(
            delay,
            () -> {
              try {
                client.execute(release.clone());
              } catch (OperationFailedException e) {
                if (!isEnded(e)) {
                  throw e;
                }
              }
              session.removeReference();
            })
        .schedule();
  }

  private static boolean isEnded(@Nullable Throwable failure) {
    return failure instanceof OperationFailedException refusal
        && refusal.getStatus() == Status.ID_MISMATCH;
  }
}
