package io.spatefs.admin.source;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Groups the hard links of a {@link StagedTree}, in its table. Each inode key has a row per name,
 * and once the first name is numbered a row with the file. The file's index has the inode key.
 */
record StagedLinks(ScratchTable table) {
  /** Thread-safe. */
  void addName(String inodeKey, SpatePath path) {
    table.putRow(encodeNamePrefix(inodeKey).concat(path.encode()), path.encode());
  }

  /**
   * Returns the file that {@code entry}, a numbered name, belongs to: the first such entry, with
   * the number of names. A file whose other names are outside the source is an ordinary one.
   */
  EntryRow resolveFile(String inodeKey, EntryRow entry) {
    ByteString fileKey = ByteString.copyFromUtf8("F" + inodeKey);
    ByteString stored = table.findValue(fileKey);
    if (stored != null) {
      return Messages.parse(EntryRow.parser(), stored);
    }
    int nameCount = listNames(encodeNamePrefix(inodeKey)).size();
    if (nameCount == 1) {
      return entry;
    }
    EntryRow file = entry.toBuilder().setLinkCount(nameCount).build();
    table.putRow(fileKey, file.toByteString());
    table.putRow(encodeIndexKey(file.getId()), encodeNamePrefix(inodeKey));
    return file;
  }

  List<SpatePath> listNames(long fileIndex) {
    return listNames(Objects.requireNonNull(table.findValue(encodeIndexKey(fileIndex))));
  }

  private List<SpatePath> listNames(ByteString prefix) {
    List<SpatePath> paths = new ArrayList<>();
    table.scanPrefix(prefix, (_, path) -> paths.add(SpatePath.decode(path)));
    return paths;
  }

  private static ByteString encodeNamePrefix(String inodeKey) {
    return ByteString.copyFromUtf8("N" + inodeKey + " ");
  }

  private static ByteString encodeIndexKey(long fileIndex) {
    return ByteString.copyFromUtf8("I" + fileIndex);
  }
}
