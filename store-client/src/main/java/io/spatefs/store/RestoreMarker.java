package io.spatefs.store;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.PartitionHeader;

/**
 * The header fields that keep a partially restored or repaired namespace from being used. A restore
 * or a time repair sets its field in the root's partition before any other write, and clears it
 * there after all others. A salvage sets its field in the partitions of its shard.
 */
public final class RestoreMarker {
  public static final String ERROR_MESSAGE =
      "the store holds an incomplete restore; repeat 'spate restore' while only the store nodes are running";

  private static final String TIME_REPAIR_MESSAGE =
      "the store holds an incomplete time repair; repeat 'spate repair-time --apply' while only the store nodes are running";

  private static final String SALVAGE_MESSAGE =
      "the store holds an incomplete salvage; repeat 'spate store salvage' while only the store nodes are running";

  private RestoreMarker() {}

  public static ByteString setMarker(ByteString header, boolean incomplete) {
    return Messages.parse(PartitionHeader.parser(), header).toBuilder()
        .setRestoreIncomplete(incomplete)
        .build()
        .toByteString();
  }

  /** Throws {@link StoreException} if {@code header} has the marker. */
  public static void requireAbsent(ByteString header) {
    if (hasMarker(header)) {
      PartitionHeader parsed = Messages.parse(PartitionHeader.parser(), header);
      if (parsed.getSalvageIncomplete()) {
        throw new StoreException(SALVAGE_MESSAGE);
      }
      throw new StoreException(parsed.getRestoreIncomplete() ? ERROR_MESSAGE : TIME_REPAIR_MESSAGE);
    }
  }

  public static void requireAbsent(StoreCut cut) {
    requireAbsent(cut.readState(Partitioning.ROOT_PARTITION).getHeader());
  }

  public static void requireAbsent(StoreAdmin store) {
    // A lagging replica may still have the marker of a completed restore, so a cut confirms it.
    if (hasMarker(store.readState(Partitioning.ROOT_PARTITION).getHeader())) {
      try (StoreCut cut = store.openCut()) {
        requireAbsent(cut);
      }
    }
  }

  private static boolean hasMarker(ByteString header) {
    PartitionHeader parsed = Messages.parse(PartitionHeader.parser(), header);
    return parsed.getRestoreIncomplete() || parsed.hasTimeRepair() || parsed.getSalvageIncomplete();
  }
}
