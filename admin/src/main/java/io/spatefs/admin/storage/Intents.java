package io.spatefs.admin.storage;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Decision;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PreparedWrites;
import io.spatefs.protocol.wire.Table;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Reads stored intents, whichever release wrote them. */
public final class Intents {
  private Intents() {}

  /**
   * Returns one intent for each entry that {@code intent} writes, with {@code directory_id}, {@code
   * name} and, unless it removes the entry, {@code attributes}.
   */
  public static List<Intent> splitByEntry(Intent intent) {
    if (!intent.hasWrites()) {
      return intent.hasAttributes() ? List.of(intent) : List.of();
    }
    return intent.getWrites().getEntriesList().stream()
        .map(
            entry -> {
              Intent.Builder single =
                  intent.toBuilder()
                      .clearWrites()
                      .setDirectoryId(entry.getDirectoryId())
                      .setName(entry.getName());
              return (entry.getValue().isEmpty()
                      ? single
                      : single.setAttributes(Messages.parse(EntryRow.parser(), entry.getValue())))
                  .build();
            })
        .toList();
  }

  /** Returns the decision that commits {@code intent} of {@code partition}, without its time. */
  public static Decision getDecision(int partition, Intent intent) {
    return Decision.newBuilder()
        .setTransactionId(intent.getTransactionId())
        .setDestinationPartition(partition)
        .setIntentId(intent.getIntentId())
        .build();
  }

  /** Maps each value that {@code intent} would store in the NAMESPACE table, given with its key. */
  public static Intent mapRows(Intent intent, BinaryOperator<ByteString> mapper) {
    Intent.Builder mapped = intent.toBuilder();
    if (!intent.hasWrites()) {
      ByteString key =
          RecordKeys.encodeEntryKey(intent.getDirectoryId(), intent.getName().toByteArray());
      UnaryOperator<EntryRow> entryMapper =
          entry -> Messages.parse(EntryRow.parser(), mapper.apply(key, entry.toByteString()));
      mapped.setAttributes(entryMapper.apply(intent.getAttributes()));
      return (intent.hasReplaced()
              ? mapped.setReplaced(entryMapper.apply(intent.getReplaced()))
              : mapped)
          .build();
    }
    PreparedWrites.Builder writes = mapped.getWritesBuilder();
    for (PreparedWrites.Entry.Builder entry : writes.getEntriesBuilderList()) {
      if (!entry.getValue().isEmpty()) {
        entry.setValue(
            mapper.apply(
                RecordKeys.encodeEntryKey(entry.getDirectoryId(), entry.getName().toByteArray()),
                entry.getValue()));
      }
    }
    for (Mutation.Builder row : writes.getRowsBuilderList()) {
      if (row.getTable() == Table.NAMESPACE && row.hasValue()) {
        row.setValue(mapper.apply(row.getKey(), row.getValue()));
      }
    }
    for (int index = 0; index < writes.getGarbageCount(); index++) {
      ByteString value =
          mapper.apply(RecordKeys.encodeGarbageKey(index), writes.getGarbage(index).toByteString());
      writes.setGarbage(index, Messages.parse(Garbage.parser(), value));
    }
    return mapped.build();
  }
}
