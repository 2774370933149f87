package io.spatefs.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.StagedPublication;
import io.spatefs.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowRewriterTest {
  private static final ByteString KEY = ByteString.fromHex("01".repeat(16));

  private static ByteString rewriteRow(ByteString key, Message value) {
    return new RowRewriter(EntryRow::getContent)
        .rewriteValue(Segment.createRow(Table.NAMESPACE, key, value.toByteString()));
  }

  @Test
  void writersCanNeitherPublishNorHaveTheirBlobsReclaimed() throws InvalidProtocolBufferException {
    ContentWriter writer =
        ContentWriter.newBuilder().setToken(KEY).addReservedKeys(KEY).setTemporaryName(KEY).build();
    EntryRow file =
        EntryRow.newBuilder()
            .setContent(
                FileContent.newBuilder()
                    .addWriters(writer)
                    .setStagedPublication(StagedPublication.newBuilder().setWriterToken(KEY)))
            .build();
    PendingRecord record =
        PendingRecord.newBuilder()
            .setIntent(Intent.newBuilder().setAttributes(file).setReplaced(file))
            .build();
    Intent intent =
        PendingRecord.parseFrom(rewriteRow(RecordKeys.encodePendingKey(record), record))
            .getIntent();
    EntryRow entry =
        EntryRow.parseFrom(rewriteRow(RecordKeys.encodeEntryKey(1, new byte[] {'f'}), file));
    for (EntryRow restored : List.of(entry, intent.getAttributes(), intent.getReplaced())) {
      ContentWriter revoked = restored.getContent().getWriters(0);
      assertThat(revoked.getToken()).isNotEqualTo(KEY).hasSize(KEY.size());
      assertThat(revoked.getReservedKeysList()).isEmpty();
      assertThat(revoked.getTemporaryName()).isEqualTo(KEY);
      assertThat(restored.getContent().getStagedPublication().getWriterToken())
          .isEqualTo(revoked.getToken());
    }
  }

  @Test
  void garbageNamesNoSource() throws InvalidProtocolBufferException {
    Garbage blobs = Garbage.newBuilder().addBlobKeys(KEY).build();
    Garbage garbage =
        blobs.toBuilder().addOwnedSources(ExternalSource.newBuilder().setOwned(true)).build();
    assertThat(Garbage.parseFrom(rewriteRow(RecordKeys.encodeGarbageKey(0), garbage)))
        .isEqualTo(blobs);
  }
}
