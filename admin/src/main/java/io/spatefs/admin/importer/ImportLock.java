package io.spatefs.admin.importer;

import static com.google.common.base.Preconditions.checkState;

import io.spatefs.client.LockRequests;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockSessionRequest.Action;
import io.spatefs.protocol.wire.Status;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The exclusive lock of the top directory of an online import. A command takes it from any earlier
 * one, which may be running, frozen or dead. Every mutation names the lock's session, so that none
 * of the earlier command takes effect afterwards.
 */
final class ImportLock implements AutoCloseable {
  private static final long RENEWAL_INTERVAL_MILLIS = FileLocks.SESSION_TIMEOUT.toMillis() / 3;

  private final SpateClient client;
  private final long topId;
  private final long sessionId;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  private ImportLock(SpateClient client, long topId) throws SpateException {
    this.client = client;
    this.topId = topId;
    sessionId = changeSession(topId, Action.OPEN).getSessionId();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> tryChange(Action.RENEW),
            RENEWAL_INTERVAL_MILLIS,
            RENEWAL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Throws unless a command may work on the top directory with these attributes. */
  interface TopCheck {
    void checkTop(Attributes top) throws SpateException;
  }

  /** Locks {@code destination}, and sets its group to {@code marker}. */
  static ImportLock acquireLock(
      SpateClient client, SpatePath destination, TopCheck check, String marker)
      throws SpateException {

    // A command that is refused must not stop the running one.
    Attributes top = client.stat(destination.toString());
    check.checkTop(top);
    ImportLock lock = new ImportLock(client, top.getId());
    try {
      lock.replaceHolder();
      ClientReply current = client.execute(Requests.stat(destination).setExpectedId(top.getId()));
      check.checkTop(Messages.parse(Attributes.parser(), current.getAttributes()));
      lock.executeMutation(
          Requests.setAttributes(destination, update -> update.setGroup(marker))
              .setExpectedId(top.getId()));
      return lock;
    } catch (SpateException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  long getTopId() {
    return topId;
  }

  long getSessionId() {
    return sessionId;
  }

  ClientReply executeMutation(ClientRequest.Builder request) throws SpateException {
    try {
      return client.execute(request.addLockSessionIds(sessionId));
    } catch (SpateException e) {
      checkState(
          e.getStatus() != Status.LOCK_LOST,
          "another import or --abandon has taken over the destination, or this command was paused for too long");
      throw e;
    }
  }

  private void replaceHolder() throws SpateException {
    LockRequest.Builder request = LockRequest.newBuilder();
    request.getLockBuilder().setSessionId(sessionId).setMode(FileLock.Mode.EXCLUSIVE);
    EntryHandle top = EntryHandle.newBuilder().setId(topId).build();
    while (true) {
      LockReply reply = executeMutation(LockRequests.setLock(top, request)).getLock();
      if (!reply.hasConflict()) {
        return;
      }
      try {
        changeSession(
            reply.getConflict().getSessionId(),
            reply.getOverdueSessionIdsCount() > 0 ? Action.EXPIRE : Action.CLOSE);
      } catch (SpateException e) {
        checkState(
            e.getStatus() != Status.PERMISSION_DENIED,
            "another superuser is importing to the destination; stop that command, and repeat this one after %s s",
            FileLocks.SESSION_TIMEOUT.toSeconds());
        if (e.getStatus() != Status.LOCK_LOST) {
          throw e;
        }
      }
    }
  }

  private LockReply changeSession(long id, Action action) throws SpateException {
    return client.execute(LockRequests.changeSession(id, action)).getLock();
  }

  private void tryChange(Action action) {
    try {
      changeSession(sessionId, action);
    } catch (SpateException _) {
      // The next mutation reports a lost session, and one that stays open expires.
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    tryChange(Action.CLOSE);
  }
}
