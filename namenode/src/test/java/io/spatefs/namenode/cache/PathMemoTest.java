package io.spatefs.namenode.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathMemoTest {
  @Test
  void pathResolvesWhileAnotherPartitionIsFreed() {
    MetadataCache cache = new MetadataCache(new VirtualTimeLoop(), 2, 1 << 30, 8192);
    PathMemo memo = new PathMemo(cache, 1 << 30);
    CachedEntry entry = CachedEntry.createDurable(Name.MIN, RecordKeys.DEFAULT_ROOT.toByteString());
    cache.getPartition(0).openDirectory(1, 0, true).write(Name.MIN, entry);
    cache.getPartition(1).openDirectory(2, 0, true);
    entry.setTraversable(true);
    memo.put(SpatePath.ROOT, List.of(entry));

    cache.dropPartition(1);

    assertThat(memo.find(SpatePath.ROOT)).containsExactly(entry);
  }

  @Test
  void pathThroughADroppedPartitionNeverResolvesWhileThatIsFreed() {
    VirtualTimeLoop loop = new VirtualTimeLoop();
    MetadataCache cache = new MetadataCache(loop, 1, 1 << 30, 8192);
    PathMemo memo = new PathMemo(cache, 1 << 30);
    CachedEntry entry = CachedEntry.createDurable(Name.MIN, RecordKeys.DEFAULT_ROOT.toByteString());
    // The entry is in the directory that is freed last, several passes after the drop.
    int directoryCount = 20_000;
    for (int id = 1; id < directoryCount; id++) {
      cache.getPartition(0).openDirectory(id, 0, true);
    }
    cache.getPartition(0).openDirectory(directoryCount, 0, true).write(Name.MIN, entry);
    entry.setTraversable(true);
    memo.put(SpatePath.ROOT, List.of(entry));
    assertThat(memo.find(SpatePath.ROOT)).containsExactly(entry);

    cache.dropPartition(0);

    while (cache.getByteCount() > 0) {
      assertThat(memo.find(SpatePath.ROOT)).isNull();
      loop.runNextTask();
    }
    assertThat(memo.find(SpatePath.ROOT)).isNull();
  }
}
