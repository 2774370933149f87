package io.spatefs.namenode.coherence;

import io.spatefs.protocol.wire.LeaseId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The instances that were revoked from one partition and have fetched nothing from it since the
 * revocation began. They have no copy, so their remaining registrations need no invalidation.
 */
final class LostSharers {
  /** A forgotten one is only revoked again. */
  private static final int MAX_COUNT = 256;

  private final SequencedMap<LeaseId, Revocation> revocations = new LinkedHashMap<>(0);

  private static final class Revocation {
    boolean completed;
  }

  /** Returns what to run when the revocation completes, or null if one has already begun. */
  @Nullable Runnable beginRevocation(LeaseId sharer) {
    Revocation revocation = new Revocation();
    if (revocations.putIfAbsent(sharer, revocation) != null) {
      return null;
    }
    if (revocations.size() > MAX_COUNT) {
      revocations.pollFirstEntry();
    }
    return () -> revocation.completed = true;
  }

  void recordFetch(LeaseId sharer) {
    if (!revocations.isEmpty()) {
      revocations.remove(sharer);
    }
  }

  boolean hasRevocationBegun(LeaseId sharer) {
    return revocations.containsKey(sharer);
  }

  boolean isRevoked(LeaseId sharer) {
    Revocation revocation = revocations.get(sharer);
    return revocation != null && revocation.completed;
  }
}
