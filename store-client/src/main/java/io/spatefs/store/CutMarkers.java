package io.spatefs.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;

/**
 * The rows that prove that a shard has every commit of an earlier cut. A shard writes one after it
 * has pinned the cut, so no earlier state has it, whatever is later written to that state.
 */
public final class CutMarkers {
  private CutMarkers() {}

  /** Returns a key of the namespace table that is beyond the range of every scan. */
  public static ByteString encodeKey(long marker) {
    return StoreCut.END_KEY.concat(ByteString.copyFrom(Longs.toByteArray(marker)));
  }
}
