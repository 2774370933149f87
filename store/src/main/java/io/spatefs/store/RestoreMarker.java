package io.spatefs.store;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.PartitionHeader;

/**
 * The header flag that keeps a partially restored namespace from being used. A restore sets it in
 * the root's partition before any other write, and clears it there after all others.
 */
public final class RestoreMarker {
  public static final String ERROR_MESSAGE =
      "the store holds an incomplete restore; repeat 'spate restore' while only the store nodes are running";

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
      throw new StoreException(ERROR_MESSAGE);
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
    return Messages.parse(PartitionHeader.parser(), header).getRestoreIncomplete();
  }
}
