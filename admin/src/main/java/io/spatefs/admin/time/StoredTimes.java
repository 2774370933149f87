package io.spatefs.admin.time;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.Intents;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.PinSet;
import io.spatefs.protocol.wire.StagedPublication;
import io.spatefs.protocol.wire.TrashRecord;
import io.spatefs.protocol.wire.TrashRow;
import java.util.function.LongUnaryOperator;

/**
 * Locates the values of fleet time in the rows of the NAMESPACE table. A writer's expiry is not
 * among them: its client derives the key of a forwarding record from it.
 */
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
      case RecordKeys.MAINTENANCE_TAG -> mapLong(value, delayStartMapper);
      case RecordKeys.PIN_SET_TAG -> {
        PinSet pins = Messages.parse(PinSet.parser(), value);
        PinSet.Builder mapped = pins.toBuilder();
        if (pins.hasIncompleteSinceMicros()
            && delayStartMapper.applyAsLong(pins.getIncompleteSinceMicros())
                != pins.getIncompleteSinceMicros()) {
          // The mapper gives an upper bound, and this time must stay a lower one.
          mapped.setIncompleteSinceMicros(0);
        }
        yield mapped
            .setRenewalMicros(delayStartMapper.applyAsLong(pins.getRenewalMicros()))
            .build()
            .toByteString();
      }
      case RecordKeys.GARBAGE_TAG -> {
        Garbage garbage = Messages.parse(Garbage.parser(), value);
        yield garbage.toBuilder()
            .setTimestampMicros(delayStartMapper.applyAsLong(garbage.getTimestampMicros()))
            .build()
            .toByteString();
      }
      case RecordKeys.TRASH_ROW_TAG -> {
        TrashRow.Builder row = Messages.parse(TrashRow.parser(), value).toBuilder();
        row.setEntry(mapAttributes(row.getEntry(), timestampMapper, delayStartMapper))
            .setTimeMicros(timestampMapper.applyAsLong(row.getTimeMicros()));
        if (row.hasPreviousChangeMicros()) {
          row.setPreviousChangeMicros(timestampMapper.applyAsLong(row.getPreviousChangeMicros()));
        }
        yield row.build().toByteString();
      }
      case RecordKeys.TRASH_RECORD_TAG -> {
        TrashRecord record = Messages.parse(TrashRecord.parser(), value);
        yield record.toBuilder()
            .setTimeMicros(delayStartMapper.applyAsLong(record.getTimeMicros()))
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
        } else if (record.hasDecision()) {
          record
              .getDecisionBuilder()
              .setTimeMicros(timestampMapper.applyAsLong(record.getDecision().getTimeMicros()));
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
    if (entry.getContent().getWritersCount() > 0) {
      for (ContentWriter.Builder writer : mapped.getContentBuilder().getWritersBuilderList()) {
        writer.setRenewalMicros(delayStartMapper.applyAsLong(writer.getRenewalMicros()));
      }
    }
    if (entry.getContent().hasStagedPublication()) {
      StagedPublication.Builder staged = mapped.getContentBuilder().getStagedPublicationBuilder();
      staged.setRenewalMicros(delayStartMapper.applyAsLong(staged.getRenewalMicros()));
    }
    if (entry.getLockRow().hasRenewalMicros()) {
      mapped
          .getLockRowBuilder()
          .setRenewalMicros(delayStartMapper.applyAsLong(entry.getLockRow().getRenewalMicros()));
    }
    for (int index = 0; index < entry.getLockRow().getLocksCount(); index++) {
      FileLock.Builder lock = mapped.getLockRowBuilder().getLocksBuilder(index);
      lock.setClosingMicros(delayStartMapper.applyAsLong(lock.getClosingMicros()));
    }
    return mapped.build();
  }
}
