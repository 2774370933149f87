package io.spatefs.protocol;

import io.spatefs.protocol.wire.ExpiryRule;
import io.spatefs.protocol.wire.FileLock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The rules of advisory locks. A lock counts while the entry of its lock session exists (K2). */
public final class FileLocks {
  /** The hidden directory of the locks of format 2, which are void. The collector empties it. */
  public static final long FORMAT_2_DIRECTORY_ID = 3;

  /** How often a client renews its session while that has a lock session. */
  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Anyone may end the lock sessions of a client that has been silent for this long. */
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(15);

  public static final ExpiryRule EXPIRY_RULE =
      ExpiryRule.newBuilder()
          .setTimeoutMicros(TimeUnit.MICROSECONDS.convert(SESSION_TIMEOUT))
          .setMarkDelayMicros(TimeUnit.MICROSECONDS.convert(RENEWAL_INTERVAL) * 3 / 2)
          .build();

  /** How long an announced release makes contenders wait for it. */
  public static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the size of an entry. */
  public static final int MAX_LOCKS_PER_OWNER = 4096;

  private FileLocks() {}

  public static boolean hasSameOwner(FileLock first, FileLock second) {
    return first.getSessionId() == second.getSessionId()
        && first.getOwnerId() == second.getOwnerId()
        && first.getFlock() == second.getFlock();
  }

  public static boolean isConflict(FileLock held, FileLock requested) {
    if (requested.getMode() == FileLock.Mode.UNLOCKED
        || held.getFlock() != requested.getFlock()
        || hasSameOwner(held, requested)) {
      return false;
    }
    if ((held.getSingleHost() || requested.getSingleHost())
        && held.getHostId() != requested.getHostId()) {
      return true;
    }
    return held.getStart() <= requested.getEnd()
        && requested.getStart() <= held.getEnd()
        && (held.getMode() == FileLock.Mode.EXCLUSIVE
            || requested.getMode() == FileLock.Mode.EXCLUSIVE);
  }

  /** Returns {@code locks} after {@code change} has replaced, split or extended its owner's. */
  public static List<FileLock> applyChange(List<FileLock> locks, FileLock change) {
    List<FileLock> result = new ArrayList<>();
    FileLock.Builder merged = change.toBuilder();
    for (FileLock held : locks) {
      if (!hasSameOwner(held, change)
          || held.getStart() - 1 > change.getEnd()
          || change.getStart() - 1 > held.getEnd()) {
        result.add(held);
      } else if (held.getMode() == change.getMode()) {
        merged
            .setStart(Math.min(merged.getStart(), held.getStart()))
            .setEnd(Math.max(merged.getEnd(), held.getEnd()));
      } else {
        if (held.getStart() < change.getStart()) {
          result.add(held.toBuilder().setEnd(change.getStart() - 1).build());
        }
        if (held.getEnd() > change.getEnd()) {
          result.add(held.toBuilder().setStart(change.getEnd() + 1).build());
        }
      }
    }
    if (change.getMode() != FileLock.Mode.UNLOCKED) {
      result.add(merged.build());
    }
    return result;
  }
}
