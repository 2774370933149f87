package io.spatefs.admin.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.LockRow;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.PinSet;
import io.spatefs.protocol.wire.StagedPublication;
import io.spatefs.protocol.wire.TrashRecord;
import io.spatefs.protocol.wire.TrashRow;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredTimesTest {
  @Test
  void mapsEveryKindOfRow() {
    Map<Byte, ByteString> expected = createRows(1, 2);

    createRows(9, 9)
        .forEach(
            (tag, value) ->
                assertThat(
                        StoredTimes.mapRow(
                            ByteString.copyFrom(new byte[] {tag}), value, _ -> 1, _ -> 2))
                    .as("the row with the tag %c", tag)
                    .isEqualTo(expected.get(tag)));
  }

  private static Map<Byte, ByteString> createRows(long timestampMicros, long delayStartMicros) {
    EntryRow entry =
        EntryRow.newBuilder()
            .setMtimeMicros(timestampMicros)
            .setCtimeMicros(timestampMicros)
            .setAtimeMicros(timestampMicros)
            .setCreationTimeMicros(timestampMicros)
            .setMtimeSetMicros(timestampMicros)
            .setLockRow(
                LockRow.newBuilder()
                    .setRenewalMicros(delayStartMicros)
                    .addLocks(FileLock.newBuilder().setClosingMicros(delayStartMicros)))
            .setContent(
                FileContent.newBuilder()
                    .setStagedPublication(
                        StagedPublication.newBuilder().setRenewalMicros(delayStartMicros))
                    .addWriters(
                        ContentWriter.newBuilder()
                            .setExpiryMicros(9)
                            .setRenewalMicros(delayStartMicros)))
            .build();
    return Map.of(
        RecordKeys.TRASH_ROW_TAG,
        TrashRow.newBuilder()
            .setEntry(entry)
            .setTimeMicros(timestampMicros)
            .setPreviousChangeMicros(timestampMicros)
            .build()
            .toByteString(),
        RecordKeys.TRASH_RECORD_TAG,
        TrashRecord.newBuilder().setTimeMicros(delayStartMicros).build().toByteString(),
        RecordKeys.ENTRY_TAG,
        entry.toByteString(),
        RecordKeys.PENDING_TAG,
        PendingRecord.newBuilder()
            .setIntent(Intent.newBuilder().setAttributes(entry))
            .build()
            .toByteString(),
        RecordKeys.CHILD_CHANGE_TAG,
        ByteString.copyFrom(Longs.toByteArray(timestampMicros)),
        RecordKeys.MAINTENANCE_TAG,
        ByteString.copyFrom(Longs.toByteArray(delayStartMicros)),
        RecordKeys.GARBAGE_TAG,
        Garbage.newBuilder().setTimestampMicros(delayStartMicros).build().toByteString(),
        RecordKeys.PIN_SET_TAG,
        PinSet.newBuilder().setRenewalMicros(delayStartMicros).build().toByteString());
  }

  @Test
  void incompletePinSetStillCoversTheOpensAfterARepair() throws InvalidProtocolBufferException {
    ByteString pins = PinSet.newBuilder().setIncompleteSinceMicros(9).build().toByteString();
    ByteString key = ByteString.copyFrom(new byte[] {RecordKeys.PIN_SET_TAG});
    assertThat(
            PinSet.parseFrom(StoredTimes.mapRow(key, pins, _ -> 1, _ -> 2))
                .getIncompleteSinceMicros())
        .isLessThanOrEqualTo(1);
  }
}
