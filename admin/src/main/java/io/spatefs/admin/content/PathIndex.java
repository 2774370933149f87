package io.spatefs.admin.content;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.protocol.RecordKeys;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An index on local disk from the id of an entry to its path. */
final class PathIndex implements AutoCloseable {
  /** Maps an id to the key of its entry. */
  private final ScratchTable table = new ScratchTable();

  /** Thread-safe. An intent names an id only if no entry does. */
  void addEntry(StoredEntry entry) {
    table.putRow(encodeKey(entry.attributes().getId(), entry.intent()), entry.key());
  }

  /** Returns the path, or null if the root does not reach the entry. */
  @Nullable String findPath(long entryId) {
    Deque<String> names = new ArrayDeque<>();
    Set<Long> visitedIds = new HashSet<>();
    for (long id = entryId; id != RecordKeys.ROOT_ID; ) {
      ByteString entryKey = table.findValue(encodeKey(id, false));
      if (entryKey == null) {
        entryKey = table.findValue(encodeKey(id, true));
      }
      if (entryKey == null || !visitedIds.add(id)) {
        return null;
      }
      names.addFirst(ByteString.copyFrom(RecordKeys.decodeName(entryKey)).toStringUtf8());
      id = RecordKeys.decodeDirectoryId(entryKey);
    }
    return "/" + String.join("/", names);
  }

  private static ByteString encodeKey(long id, boolean intent) {
    return ByteString.copyFrom(Longs.toByteArray(intent ? -id : id));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
