package io.spatefs.client.content;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The oldest pinned version of each file, in bounded memory, because any user can store any number
 * of pins. Beyond {@code maxExactCount} files, several share a slot, which only delays their
 * collection.
 */
final class PinnedVersions {
  private static final int SLOT_INDEX_BITS = 22;

  private final int maxExactCount;
  private final Map<Long, Long> versionsByFileId = new HashMap<>();

  /** Random, so that other files share a slot in the next pass. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private long[] sharedVersions = new long[0];

  PinnedVersions(int maxExactCount) {
    this.maxExactCount = maxExactCount;
  }

  void addPin(long fileId, long version) {
    if (versionsByFileId.size() < maxExactCount) {
      versionsByFileId.merge(fileId, version, Math::min);
      return;
    }
    if (sharedVersions.length == 0) {
      sharedVersions = new long[1 << SLOT_INDEX_BITS];
      Arrays.fill(sharedVersions, Long.MAX_VALUE);
    }
    int index = getSlotIndex(fileId);
    sharedVersions[index] = Math.min(sharedVersions[index], version);
  }

  /** Returns at most the oldest pinned version, or {@link Long#MAX_VALUE} without a pin. */
  long getMinVersion(long fileId) {
    return Math.min(
        versionsByFileId.getOrDefault(fileId, Long.MAX_VALUE),
        sharedVersions.length == 0 ? Long.MAX_VALUE : sharedVersions[getSlotIndex(fileId)]);
  }

  private int getSlotIndex(long fileId) {
    return (int) ((fileId * multiplier) >>> (Long.SIZE - SLOT_INDEX_BITS));
  }
}
