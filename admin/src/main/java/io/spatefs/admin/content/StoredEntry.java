package io.spatefs.admin.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PendingRecord;
import org.jspecify.annotations.Nullable;

/** An entry with its key, or the entry that a rename's intent would create. */
public record StoredEntry(ByteString key, Attributes attributes, boolean intent) {
  /**
   * Returns the entry that a row of the NAMESPACE table holds, or null, also if it is malformed.
   */
  public static @Nullable StoredEntry decodeRow(ByteString key, ByteString value) {
    try {
      return key.size() > Long.BYTES ? parseRow(key, value) : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static @Nullable StoredEntry parseRow(ByteString key, ByteString value)
      throws InvalidProtocolBufferException {
    if (key.byteAt(0) == RecordKeys.ENTRY_TAG) {
      return new StoredEntry(key, Attributes.parseFrom(value), false);
    }
    if (key.byteAt(0) == RecordKeys.PENDING_TAG) {
      PendingRecord record = PendingRecord.parseFrom(value);
      if (record.hasIntent()) {
        Intent intent = record.getIntent();
        return new StoredEntry(
            RecordKeys.encodeEntryKey(intent.getDirectoryId(), intent.getName().toByteArray()),
            intent.getAttributes(),
            true);
      }
    }
    return null;
  }
}
