package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.Reclamation;
import io.spatefs.protocol.wire.TransactionId;
import java.nio.ByteBuffer;

/**
 * The layout of the namespace in a partition. Numbers are big-endian.
 *
 * <pre>
 * NAMESPACE  'c' directory id             last child change: 8 bytes, microseconds
 *            'e' directory id, name       EntryRow
 *            'f' directory id             BaseFilter
 *            'g' index                    Garbage
 *            'i' top directory id         ImportPlan
 *            'j' top directory id         the import has loaded this partition: 8 bytes, its row count
 *            'p' 'd' transaction id            PendingRecord.decision
 *            'p' 'i' transaction id            PendingRecord.intent
 *            'p' 'r' directory id         PendingRecord.reclamation; a fragment's key ends with its partition
 *            'r' directory id, name, 0, unique time   TrashRow
 *            's' retention seconds, index   TrashRecord
 *            'v' token                    PinSet
 *            'w' directory id, name       when the entry's contents were last in use: 8 bytes, microseconds
 *            'x' page key                 ExtentPage
 * OUTCOMES   timestamp, session, sequence, user   ClientReply; store format 1 has no user
 *            end of an interval, entry id, 0, 0xFF   Departure
 * </pre>
 */
public final class RecordKeys {
  /** The root is the entry with the empty name in this directory of the root partition. */
  public static final long ROOT_PARENT_ID = 0;

  public static final long ROOT_ID = 1;

  /** The root's attributes until its entry is first written. */
  public static final EntryRow DEFAULT_ROOT =
      EntryRow.newBuilder()
          .setId(ROOT_ID)
          .setType(EntryType.DIRECTORY)
          .setMode(01777)
          .setOwner("root")
          .setGroup("root")
          .setChildPartition(Partitioning.ROOT_PARTITION)
          .build();

  public static final byte CHILD_CHANGE_TAG = 'c';
  public static final byte ENTRY_TAG = 'e';
  public static final byte BASE_FILTER_TAG = 'f';
  public static final byte GARBAGE_TAG = 'g';
  public static final byte IMPORT_PLAN_TAG = 'i';
  public static final byte IMPORT_MARKER_TAG = 'j';
  public static final byte PENDING_TAG = 'p';
  public static final byte TRASH_ROW_TAG = 'r';
  public static final byte TRASH_RECORD_TAG = 's';
  public static final byte PIN_SET_TAG = 'v';
  public static final byte MAINTENANCE_TAG = 'w';
  public static final byte PAGE_TAG = 'x';
  public static final ByteString PENDING_START = ByteString.copyFrom(new byte[] {PENDING_TAG});
  public static final ByteString PENDING_END = ByteString.copyFrom(new byte[] {PENDING_TAG + 1});

  private static final int NAME_OFFSET = 1 + Long.BYTES;

  private static final int TRASH_SUFFIX_BYTES = 1 + Long.BYTES;

  private RecordKeys() {}

  /** Returns the id that raises {@code PartitionHeader.id_count} to {@code idCount}. */
  public static long composeId(int partition, long idCount) {
    return idCount * Partitioning.MAX_PARTITION_COUNT + partition;
  }

  public static ByteString encodeEntryKey(long directoryId, byte[] name) {
    return wrap(
        ByteBuffer.allocate(NAME_OFFSET + name.length)
            .put(ENTRY_TAG)
            .putLong(directoryId)
            .put(name));
  }

  /** Returns the directory id of an entry key or a child change key. */
  public static long decodeDirectoryId(ByteString key) {
    return key.substring(1, NAME_OFFSET).asReadOnlyByteBuffer().getLong();
  }

  /** Returns whether {@code key} is that of an entry in a directory that is not hidden. */
  public static boolean isNamedEntryKey(ByteString key) {
    if (key.byteAt(0) != ENTRY_TAG) {
      return false;
    }
    long directoryId = decodeDirectoryId(key);
    return directoryId != ROOT_PARENT_ID
        && directoryId != HardLinks.INODE_DIRECTORY_ID
        && directoryId != FileLocks.LOCK_DIRECTORY_ID;
  }

  public static byte[] decodeName(ByteString entryKey) {
    return entryKey.substring(NAME_OFFSET).toByteArray();
  }

  public static ByteString encodeChildChangeKey(long directoryId) {
    return wrap(ByteBuffer.allocate(NAME_OFFSET).put(CHILD_CHANGE_TAG).putLong(directoryId));
  }

  public static ByteString encodeBaseFilterKey(long directoryId) {
    return wrap(ByteBuffer.allocate(NAME_OFFSET).put(BASE_FILTER_TAG).putLong(directoryId));
  }

  public static ByteString encodeGarbageKey(long index) {
    return wrap(ByteBuffer.allocate(1 + Long.BYTES).put(GARBAGE_TAG).putLong(index));
  }

  /** Starts the keys of the trash rows of {@code name}, or if that is empty of the directory. */
  public static ByteString encodeTrashPrefix(long directoryId, byte[] name) {
    ByteBuffer prefix = allocateTrashKey(directoryId, name);
    return wrap(name.length == 0 ? prefix : prefix.put((byte) 0));
  }

  /** {@code uniqueMicros} only distinguishes the rows of one name. A time repair leaves it. */
  public static ByteString encodeTrashKey(long directoryId, byte[] name, long uniqueMicros) {
    return wrap(allocateTrashKey(directoryId, name).put((byte) 0).putLong(uniqueMicros));
  }

  public static boolean isTrashKey(ByteString key) {
    return key.size() > NAME_OFFSET + TRASH_SUFFIX_BYTES && key.byteAt(0) == TRASH_ROW_TAG;
  }

  public static ByteString decodeTrashName(ByteString key) {
    return key.substring(NAME_OFFSET, key.size() - TRASH_SUFFIX_BYTES);
  }

  public static ByteString encodeTrashRecordKey(int retentionSeconds, long index) {
    return wrap(
        ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
            .put(TRASH_RECORD_TAG)
            .putInt(retentionSeconds)
            .putLong(index));
  }

  private static ByteBuffer allocateTrashKey(long directoryId, byte[] name) {
    return ByteBuffer.allocate(NAME_OFFSET + name.length + TRASH_SUFFIX_BYTES)
        .put(TRASH_ROW_TAG)
        .putLong(directoryId)
        .put(name);
  }

  public static ByteString encodePinSetKey(ByteString token) {
    return ByteString.copyFrom(new byte[] {PIN_SET_TAG}).concat(token);
  }

  /** Returns the key that lists an entry for the collector. It decodes like an entry key. */
  public static ByteString encodeMaintenanceKey(long directoryId, byte[] name) {
    return ByteString.copyFrom(new byte[] {MAINTENANCE_TAG})
        .concat(encodeEntryKey(directoryId, name).substring(1));
  }

  /** Returns whether {@code key} is that of a pin set or of a maintenance marker. */
  public static boolean isContentRecordKey(ByteString key) {
    return key.byteAt(0) == PIN_SET_TAG || key.byteAt(0) == MAINTENANCE_TAG;
  }

  public static ByteString encodePageKey(ByteString pageKey) {
    return ByteString.copyFrom(new byte[] {PAGE_TAG}).concat(pageKey);
  }

  /** Returns the key of an import's plan or marker, as {@code tag} selects. */
  public static ByteString encodeImportKey(byte tag, long topDirectoryId) {
    return wrap(ByteBuffer.allocate(NAME_OFFSET).put(tag).putLong(topDirectoryId));
  }

  public static ByteString encodePendingKey(PendingRecord record) {
    return switch (record.getRecordCase()) {
      case DECISION -> encodeTransactionKey('d', record.getDecision().getTransactionId());
      case INTENT -> encodeTransactionKey('i', record.getIntent().getTransactionId());
      case RECLAMATION -> encodeReclamationKey(record.getReclamation());
      case RECORD_NOT_SET -> throw new IllegalArgumentException("record is empty");
    };
  }

  /** Returns the key of an outcome up to its user. */
  public static ByteString encodeOutcomeKey(long timestampMicros, long sessionId, long sequence) {
    return wrap(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(timestampMicros)
            .putLong(sessionId)
            .putLong(sequence));
  }

  /** No user's name is the byte 0xFF, so no request id reaches this key. */
  public static ByteString encodeDepartureKey(long intervalEndMicros, long id) {
    return encodeOutcomeKey(intervalEndMicros, id, 0)
        .concat(ByteString.copyFrom(new byte[] {(byte) 0xFF}));
  }

  private static ByteString encodeTransactionKey(char kind, TransactionId id) {
    return wrap(
        allocatePendingKey(kind, Integer.BYTES + 2 * Long.BYTES)
            .putInt(id.getSourcePartition())
            .putLong(id.getSourceEpoch())
            .putLong(id.getSequence()));
  }

  private static ByteBuffer allocatePendingKey(char kind, int suffixBytes) {
    return ByteBuffer.allocate(2 + suffixBytes).put(PENDING_TAG).put((byte) kind);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each caller has allocated its buffer.
  private static ByteString wrap(ByteBuffer buffer) {
    return buffer.hasRemaining()
        ? ByteString.copyFrom(buffer.flip())
        : UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  private static ByteString encodeReclamationKey(Reclamation reclamation) {
    ByteBuffer key =
        allocatePendingKey('r', Long.BYTES + (reclamation.getFragment() ? Integer.BYTES : 0))
            .putLong(reclamation.getDirectoryId());
    return wrap(reclamation.getFragment() ? key.putInt(reclamation.getChildPartition()) : key);
  }
}
