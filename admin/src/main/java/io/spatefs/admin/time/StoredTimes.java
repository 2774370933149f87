package io.spatefs.admin.time;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.Intents;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.SessionRow;
import io.spatefs.protocol.wire.SessionState;
import java.util.function.LongUnaryOperator;

/** Locates the values of fleet time in the rows of the NAMESPACE table. */
final class StoredTimes {
  private StoredTimes() {}

  /**
   * Returns {@code value} with {@code timestampMapper} applied to each time that users see, and
   * {@code delayStartMapper} to each from which a retention period counts.
   */
  static ByteString mapRow(
      ByteString key,
      ByteString value,
      LongUnaryOperator timestampMapper,
      LongUnaryOperator delayStartMapper) {
    return switch (key.byteAt(0)) {
      case RecordKeys.ENTRY_TAG -> {
        EntryRow entry = Messages.parse(EntryRow.parser(), value);
        EntryRow mapped = mapAttributes(entry, timestampMapper, delayStartMapper);
        yield mapped.equals(entry) ? value : mapped.toByteString();
      }
      case RecordKeys.CHILD_CHANGE_TAG -> mapLong(value, timestampMapper);
      case RecordKeys.GARBAGE_TAG -> {
        Garbage garbage = Messages.parse(Garbage.parser(), value);
        yield garbage.toBuilder()
            .setTimestampMicros(delayStartMapper.applyAsLong(garbage.getTimestampMicros()))
            .build()
            .toByteString();
      }
      case RecordKeys.PENDING_TAG -> {
        PendingRecord.Builder record = Messages.parse(PendingRecord.parser(), value).toBuilder();
        if (record.hasIntent()) {
          record.setIntent(
              Intents.mapRows(
                  record.getIntent(),
                  (rowKey, row) -> mapRow(rowKey, row, timestampMapper, delayStartMapper)));
        } else if (record.hasReclamation()) {
          record
              .getReclamationBuilder()
              .setCreationTimeMicros(
                  timestampMapper.applyAsLong(record.getReclamation().getCreationTimeMicros()));
        }
        yield record.build().toByteString();
      }
      default -> value;
    };
  }

  private static ByteString mapLong(ByteString value, LongUnaryOperator mapper) {
    return ByteString.copyFrom(
        Longs.toByteArray(mapper.applyAsLong(Longs.fromByteArray(value.toByteArray()))));
  }

  private static EntryRow mapAttributes(
      EntryRow entry, LongUnaryOperator mapper, LongUnaryOperator delayStartMapper) {
    EntryRow.Builder mapped =
        entry.toBuilder()
            .setCtimeMicros(mapper.applyAsLong(entry.getCtimeMicros()))
            .setCreationTimeMicros(mapper.applyAsLong(entry.getCreationTimeMicros()))
            .setMtimeSetMicros(mapper.applyAsLong(entry.getMtimeSetMicros()));
    // An mtime or atime after the ctime was chosen by a user.
    if (entry.getMtimeMicros() <= entry.getCtimeMicros()) {
      mapped.setMtimeMicros(mapper.applyAsLong(entry.getMtimeMicros()));
    }
    if (entry.hasAtimeMicros() && entry.getAtimeMicros() <= entry.getCtimeMicros()) {
      mapped.setAtimeMicros(mapper.applyAsLong(entry.getAtimeMicros()));
    }
    if (entry.hasSessionRow()) {
      mapSessionRow(mapped.getSessionRowBuilder(), delayStartMapper);
    }
    return mapped.build();
  }

  private static void mapSessionRow(SessionRow.Builder row, LongUnaryOperator mapper) {
    if (row.hasSession()) {
      SessionState.Builder session = row.getSessionBuilder();
      if (session.hasSilentSinceMicros()) {
        session.setSilentSinceMicros(mapper.applyAsLong(session.getSilentSinceMicros()));
      }
      if (session.hasHoldSinceMicros()) {
        session.setHoldSinceMicros(mapper.applyAsLong(session.getHoldSinceMicros()));
      }
    } else if (row.hasLocks()) {
      for (FileLock.Builder lock : row.getLocksBuilder().getLocksBuilderList()) {
        lock.setClosingMicros(mapper.applyAsLong(lock.getClosingMicros()));
      }
    }
  }
}
