package io.spatefs.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;

/**
 * Follows {@code Read.path_names} from entry to entry, which saves the reader a round trip for each
 * name. The store interprets no other row. See journal/cold-paths.md.
 */
public final class PathRead {
  public static final int MAX_NAME_COUNT = 32;

  /** Executes a read without its {@code path_names}. */
  public interface RowReader<E extends Exception> {
    ReadResult readRows(Read read) throws E;
  }

  private PathRead() {}

  public static <E extends Exception> ReadResult readRows(Read read, RowReader<E> reader) throws E {
    ReadResult first = reader.readRows(read);
    if (read.getPathNamesCount() == 0 || first.getValuesCount() == 0) {
      return first;
    }
    ReadResult.Builder result = first.toBuilder();
    Read.Builder get = read.toBuilder().clearPathNames();
    ByteString value = first.getValues(0);
    for (ByteString name : read.getPathNamesList()) {
      EntryRow entry = parseEntry(value);
      if (!hasChildrenIn(entry, read.getPartition())) {
        break;
      }
      get.setKey(RecordKeys.encodeEntryKey(entry.getId(), name.toByteArray()));
      ReadResult next = reader.readRows(get.build());
      value = next.getValuesCount() == 0 ? ByteString.EMPTY : next.getValues(0);
      result.addValues(value);
    }
    return result.build();
  }

  /** Returns whether {@code entry} is a directory whose children are all in {@code partition}. */
  public static boolean hasChildrenIn(EntryRow entry, int partition) {
    return entry.getType() == EntryType.DIRECTORY
        && entry.getChildPartition() == partition
        && !Fragments.isSplit(entry);
  }

  /** A malformed row ends the path. Its reader reports it, and the store keeps serving. */
  private static EntryRow parseEntry(ByteString value) {
    try {
      return EntryRow.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      return EntryRow.getDefaultInstance();
    }
  }
}
