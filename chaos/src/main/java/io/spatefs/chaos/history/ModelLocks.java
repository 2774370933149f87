package io.spatefs.chaos.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.hash.Hashing;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.FileLock.Mode;
import io.spatefs.protocol.wire.LockReply;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of advisory locks. Immutable. It has no clock, so it takes from the
 * reply whether a session was due to expire.
 */
final class ModelLocks {
  static final ModelLocks EMPTY = new ModelLocks(Map.of(), Map.of());

  private record Owner(long fileId, long sessionId, long ownerId, boolean flock) {
    Owner(long fileId, FileLock lock) {
      this(fileId, lock.getSessionId(), lock.getOwnerId(), lock.getFlock());
    }
  }

  private final Map<Long, String> usersBySession;
  private final Map<Owner, RangeMap<Long, Mode>> modesByOwner;
  private final long fingerprint;

  private ModelLocks(
      Map<Long, String> usersBySession, Map<Owner, RangeMap<Long, Mode>> modesByOwner) {
    this.usersBySession = usersBySession;
    this.modesByOwner = modesByOwner;
    fingerprint =
        Stream.concat(usersBySession.keySet().stream(), modesByOwner.entrySet().stream())
            .mapToLong(item -> Hashing.murmur3_128().hashUnencodedChars(item.toString()).asLong())
            .sum();
  }

  static boolean isLockOperation(ClientRequest request) {
    return request.hasSetLock() || request.hasTestLock() || request.hasChangeLockSession();
  }

  long getFingerprint() {
    return fingerprint;
  }

  boolean hasSessions(List<Long> sessionIds) {
    return usersBySession.keySet().containsAll(sessionIds);
  }

  /** Returns the state after {@code operation}, or null if this one cannot yield its reply. */
  @Nullable ModelLocks applyOperation(Operation operation) {
    ClientRequest request = operation.request();
    ClientReply reply = operation.reply();
    Status status = computeStatus(request, operation.caller().user());
    if (reply != null && reply.getStatus() != status) {
      return null;
    }
    if (status != Status.OK) {
      return this;
    }
    LockReply result = reply == null ? null : reply.getLock();
    return request.hasChangeLockSession()
        ? changeSession(request.getChangeLockSession(), operation.caller().user(), result)
        : requestLock(request, result);
  }

  private Status computeStatus(ClientRequest request, String user) {
    LockSessionRequest change = request.getChangeLockSession();
    if (!request.hasSetLock()
        && change.getAction() != LockSessionRequest.Action.RENEW
        && change.getAction() != LockSessionRequest.Action.CLOSE) {
      return Status.OK;
    }
    String owner =
        usersBySession.get(
            request.hasSetLock()
                ? request.getSetLock().getLock().getSessionId()
                : change.getSessionId());
    if (owner == null) {
      return Status.LOCK_LOST;
    }
    return owner.equals(user) ? Status.OK : Status.PERMISSION_DENIED;
  }

  private @Nullable ModelLocks changeSession(
      LockSessionRequest change, String user, @Nullable LockReply result) {
    long id = change.getSessionId();
    return switch (change.getAction()) {
      case OPEN -> result == null ? this : addSession(result.getSessionId(), user);
      case CLOSE -> removeSession(id);
      case EXPIRE -> {
        if (!usersBySession.containsKey(id)) {
          yield result != null && result.getExpired() ? null : this;
        }
        yield result == null || result.getExpired() ? removeSession(id) : this;
      }
      default -> this;
    };
  }

  private @Nullable ModelLocks requestLock(ClientRequest request, @Nullable LockReply result) {
    LockRequest arguments = request.hasSetLock() ? request.getSetLock() : request.getTestLock();
    FileLock lock = arguments.getLock();
    Owner owner = new Owner(request.getExpectedId(), lock);
    List<Owner> blockers =
        modesByOwner.keySet().stream().filter(other -> blocks(other, owner, lock)).toList();
    if (result != null
        && (result.hasConflict()
            ? !blockers.contains(new Owner(owner.fileId, result.getConflict()))
            : !blockers.isEmpty())) {
      return null;
    }
    if (request.hasTestLock() || arguments.getAnnounceRelease()) {
      return this;
    }
    if (blockers.isEmpty()) {
      return setMode(owner, toRange(lock), lock.getMode());
    }
    return lock.getFlock() ? setMode(owner, Range.all(), Mode.UNLOCKED) : this;
  }

  private boolean blocks(Owner holder, Owner requester, FileLock lock) {
    return lock.getMode() != Mode.UNLOCKED
        && holder.fileId == requester.fileId
        && holder.flock == requester.flock
        && !holder.equals(requester)
        && copyModes(holder).subRangeMap(toRange(lock)).asMapOfRanges().values().stream()
            .anyMatch(mode -> mode == Mode.EXCLUSIVE || lock.getMode() == Mode.EXCLUSIVE);
  }

  private ModelLocks setMode(Owner owner, Range<Long> range, Mode mode) {
    RangeMap<Long, Mode> modes = copyModes(owner);
    if (mode == Mode.UNLOCKED) {
      modes.remove(range);
    } else {
      modes.putCoalescing(range, mode);
    }
    Map<Owner, RangeMap<Long, Mode>> changed = new HashMap<>(modesByOwner);
    changed.compute(owner, (_, _) -> modes.asMapOfRanges().isEmpty() ? null : modes);
    return changed.equals(modesByOwner) ? this : new ModelLocks(usersBySession, changed);
  }

  private @Nullable ModelLocks addSession(long id, String user) {
    Map<Long, String> users = new HashMap<>(usersBySession);
    return users.put(id, user) != null ? null : new ModelLocks(users, modesByOwner);
  }

  private ModelLocks removeSession(long id) {
    Map<Long, String> users = new HashMap<>(usersBySession);
    users.remove(id);
    Map<Owner, RangeMap<Long, Mode>> remaining = new HashMap<>(modesByOwner);
    remaining.keySet().removeIf(owner -> owner.sessionId == id);
    return new ModelLocks(users, remaining);
  }

  private RangeMap<Long, Mode> copyModes(Owner owner) {
    RangeMap<Long, Mode> copy = TreeRangeMap.create();
    copy.putAll(modesByOwner.getOrDefault(owner, TreeRangeMap.create()));
    return copy;
  }

  private static Range<Long> toRange(FileLock lock) {
    return lock.getEnd() == Long.MAX_VALUE
        ? Range.atLeast(lock.getStart())
        : Range.closedOpen(lock.getStart(), lock.getEnd() + 1);
  }

  @Override
  public String toString() {
    return "lock sessions " + usersBySession + ", locks " + modesByOwner;
  }
}
