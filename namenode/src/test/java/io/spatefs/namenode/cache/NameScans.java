package io.spatefs.namenode.cache;

import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.store.KeyFilter;
import java.util.NavigableSet;

/** Answers name scans as the store would. */
final class NameScans {
  private NameScans() {}

  static ReadResult readRows(NameScan scan, NavigableSet<Name> storedNames) {
    Read read = scan.createRead(key -> Read.newBuilder().setKey(key)).build();
    long directoryId = RecordKeys.decodeDirectoryId(read.getKey());
    Name start = new Name(RecordKeys.decodeName(read.getKey()));
    Name end = new Name(RecordKeys.decodeName(read.getEndKey()));
    ReadResult.Builder rows = ReadResult.newBuilder();
    storedNames.subSet(start, end).stream()
        .limit(read.getLimit())
        .forEach(name -> rows.addKeys(RecordKeys.encodeEntryKey(directoryId, name.bytes())));
    return KeyFilter.summarizeIfRequested(read, rows.build());
  }
}
