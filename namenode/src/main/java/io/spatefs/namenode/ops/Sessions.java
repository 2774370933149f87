package io.spatefs.namenode.ops;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.SessionCredential;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.SessionState;
import io.spatefs.protocol.wire.Status;
import java.security.MessageDigest;

/** The life cycle of client sessions (K1). Ids are never reused, so an end is final. */
final class Sessions {
  private Sessions() {}

  /** Returns the session {@code id} of any partition. One that has no row has ended. */
  static SessionState readSession(Transaction transaction, long id) {
    SessionRow row = SessionRows.readRowById(transaction, SessionKeys.SESSION_TAG, id);
    return row.hasSession() ? row.getSession() : SessionState.newBuilder().setEnded(true).build();
  }

  /**
   * Returns whether {@code credential} has the id and the secret of a session that has not ended.
   */
  static boolean isLive(Transaction transaction, SessionCredential credential) {
    SessionState session = readSession(transaction, credential.getId());
    return !session.getEnded()
        && MessageDigest.isEqual(
            session.getSecret().toByteArray(), credential.getSecret().toByteArray());
  }

  /** Records a renewal, and returns the state to store. Fails with {@code SESSION_ENDED}. */
  static SessionState.Builder renewSession(Transaction transaction, SessionCredential credential) {
    SessionState session = readSession(transaction, credential.getId());
    if (!isLive(transaction, credential)) {
      throw new OperationException(
          Status.SESSION_ENDED,
          "session " + credential.getId() + " has ended or has another secret");
    }
    transaction.recordRenewal(credential.getId());
    return session.toBuilder().clearSilentSinceMicros();
  }

  /** Returns whether the session {@code id} is overdue, and marks it if it is silent. */
  static boolean checkOverdue(Transaction transaction, long id, ExpiryRule rule) {
    SessionState session = readSession(transaction, id);
    long sinceMicros = transaction.getSilentSinceMicros(id, session);
    long silenceMicros = transaction.getTimeMicros() - sinceMicros;
    long minTimeoutMicros =
        session.getLockSessionIdsCount() == 0 ? 0 : FileLocks.EXPIRY_RULE.getTimeoutMicros();

    if (silenceMicros >= rule.getMarkDelayMicros() && !session.hasSilentSinceMicros()) {
      putSession(transaction, id, session.toBuilder().setSilentSinceMicros(sinceMicros));
    }
    return silenceMicros >= Math.max(minTimeoutMicros, rule.getTimeoutMicros());
  }

  static void putSession(Transaction transaction, long id, SessionState.Builder session) {
    SessionRows.putRow(transaction, encodeName(id), SessionRow.newBuilder().setSession(session));
  }

  /** Voids the pins, holds and locks of the session {@code id}. */
  static void endSession(Transaction transaction, long id) {
    for (long lockSessionId : readSession(transaction, id).getLockSessionIdsList()) {
      SessionRows.removeRow(
          transaction, SessionRows.encodeName(SessionKeys.LOCK_SESSION_TAG, lockSessionId));
    }
    putSession(transaction, id, SessionState.newBuilder().setEnded(true));
  }

  /**
   * Removes a page of the pins of a session, and its row with the last. Returns false after that.
   */
  static boolean removePage(Transaction transaction, long id) {
    Page pins =
        SessionRows.readRange(
            transaction, encodeName(id).getSuccessor(), encodeName(id + 1), Page.MAX_ENTRY_COUNT);
    pins.entries().forEach(pin -> SessionRows.removeRow(transaction, pin.getName()));
    if (!pins.hasMore()) {
      SessionRows.removeRow(transaction, encodeName(id));
    }
    return pins.hasMore();
  }

  private static Name encodeName(long id) {
    return SessionRows.encodeName(SessionKeys.SESSION_TAG, id);
  }
}
