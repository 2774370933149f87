package io.spatefs.protocol;

import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.SessionRequest;
import java.nio.ByteBuffer;

/**
 * The names of the entries that client sessions own (K1). They are in a hidden directory that every
 * partition has, so they are cached, shared and committed like any entry. Numbers are big-endian.
 *
 * <pre>
 * 'f' file id                              forwarding record     in the partition of its writers
 * 'k' lock session id                      lock session          in that of its client session
 * 's' session id                           session               in that of its slot
 * 's' session id, file id                  pin
 * 'u' file id, lock session id, owner      one owner's locks     in that of the file's id
 * 'v' file id, kind, range, session, owner one lock              likewise
 * 'w' token                                writer                in the one that ran its open
 * </pre>
 */
public final class SessionKeys {
  /** The id of the hidden directory. No entry has it. */
  public static final long DIRECTORY_ID = 4;

  /** Sessions are in at most this many partitions, which are all that the collector polls. */
  public static final int SLOT_COUNT = 16;

  public static final int MAX_PINS_PER_UPDATE = 1000;

  public static final byte FORWARDING_TAG = 'f';
  public static final byte LOCK_SESSION_TAG = 'k';
  public static final byte SESSION_TAG = 's';
  public static final byte LOCK_OWNER_TAG = 'u';
  public static final byte LOCK_RANGE_TAG = 'v';
  public static final byte WRITER_TAG = 'w';

  private SessionKeys() {}

  /** Returns whether the entries of {@code directoryId} belong to sessions, and are not files. */
  public static boolean isSessionDirectory(long directoryId) {
    return directoryId == DIRECTORY_ID || directoryId == FileLocks.FORMAT_2_DIRECTORY_ID;
  }

  /** Returns the partition that allocated {@code id}, of a file, a session or a lock session. */
  public static int getIdPartition(long id, int partitionCount) {
    return Math.floorMod(id, Partitioning.MAX_PARTITION_COUNT) % partitionCount;
  }

  /** Spreads the slots evenly, because shards and deployments are ranges of partitions. */
  public static int getSlotPartition(long slot, int partitionCount) {
    return (2 * Math.floorMod(slot, SLOT_COUNT) + 1) * partitionCount / (2 * SLOT_COUNT);
  }

  /**
   * Returns the partition of {@code request} if an id selects it, and otherwise its present one.
   */
  public static int selectPartition(ClientRequestOrBuilder request, int partitionCount) {
    return switch (request.getOperationCase()) {
      case SET_LOCK, TEST_LOCK -> getIdPartition(request.getExpectedId(), partitionCount);
      case CHANGE_LOCK_SESSION -> {
        LockSessionRequest change = request.getChangeLockSession();
        yield getIdPartition(
            change.getAction() == LockSessionRequest.Action.OPEN
                ? change.getClientSession().getId()
                : change.getSessionId(),
            partitionCount);
      }
      case CHANGE_SESSION -> {
        long id = request.getChangeSession().getSession().getId();
        yield request.getChangeSession().getAction() == SessionRequest.Action.OPEN
            ? getSlotPartition(id, partitionCount)
            : getIdPartition(id, partitionCount);
      }
      case LIST_SESSIONS -> getSlotPartition(request.getListSessions().getSlot(), partitionCount);
      default -> request.getPartition();
    };
  }

  /** Returns the first number of {@code name}. */
  public static long decodeId(byte[] name) {
    return ByteBuffer.wrap(name).getLong(1);
  }

  public static byte[] encodeName(byte tag, long... numbers) {
    byte[] name = new byte[1 + numbers.length * Long.BYTES];
    ByteBuffer.wrap(name).put(tag).asLongBuffer().put(numbers);
    return name;
  }
}
