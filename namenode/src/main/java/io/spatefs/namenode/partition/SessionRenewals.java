package io.spatefs.namenode.partition;

import io.spatefs.protocol.SessionKeys;
import io.spatefs.protocol.wire.PartitionHandoff;
import io.spatefs.protocol.wire.SessionState;
import java.util.HashMap;
import java.util.Map;

/**
 * When the client sessions of one partition were last renewed. The times are not stored: a handoff
 * passes them on, and after a takeover silence counts from the claim.
 */
public final class SessionRenewals {
  private final Map<Long, Long> microsBySessionId = new HashMap<>();

  /** Every renewal since this time is in {@link #microsBySessionId}. */
  private long startMicros;

  public void restoreTimes(PartitionHandoff handoff, long nowMicros) {
    startMicros = handoff.hasRenewalStartMicros() ? handoff.getRenewalStartMicros() : nowMicros;
    microsBySessionId.putAll(handoff.getRenewalMicrosMap());
  }

  public void exportTimes(PartitionHandoff.Builder handoff) {
    handoff.setRenewalStartMicros(startMicros).putAllRenewalMicros(microsBySessionId);
  }

  public void recordRenewal(long sessionId, long nowMicros) {
    microsBySessionId.put(sessionId, nowMicros);
  }

  /** Forgets a session if {@code name}, of a removed entry of {@link SessionKeys}, is its own. */
  void recordRemoval(byte[] name) {
    if (name[0] == SessionKeys.SESSION_TAG && name.length == 1 + Long.BYTES) {
      microsBySessionId.remove(SessionKeys.decodeId(name));
    }
  }

  /** Returns a time after which the session has not been renewed. */
  public long getSilentSinceMicros(long sessionId, SessionState session) {
    return microsBySessionId.getOrDefault(
        sessionId, session.hasSilentSinceMicros() ? session.getSilentSinceMicros() : startMicros);
  }
}
