package io.spatefs.namenode.coherence;

import io.spatefs.protocol.wire.Holder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The instances that were expelled from one partition and have fetched nothing from it since the
 * expulsion began. They have no copy, so their remaining registrations need no invalidation.
 */
final class LostSharers {
  /** A forgotten one is only expelled again. */
  private static final int MAX_COUNT = 256;

  private final SequencedMap<Holder, Expulsion> expulsions = new LinkedHashMap<>(0);

  private static final class Expulsion {
    boolean completed;
  }

  /** Returns what to run when the expulsion completes, or null if one has already begun. */
  @Nullable Runnable beginExpulsion(Holder sharer) {
    Expulsion expulsion = new Expulsion();
    if (expulsions.putIfAbsent(sharer, expulsion) != null) {
      return null;
    }
    if (expulsions.size() > MAX_COUNT) {
      expulsions.pollFirstEntry();
    }
    return () -> expulsion.completed = true;
  }

  void recordFetch(Holder sharer) {
    if (!expulsions.isEmpty()) {
      expulsions.remove(sharer);
    }
  }

  boolean hasExpulsionBegun(Holder sharer) {
    return expulsions.containsKey(sharer);
  }

  boolean isExpelled(Holder sharer) {
    Expulsion expulsion = expulsions.get(sharer);
    return expulsion != null && expulsion.completed;
  }
}
