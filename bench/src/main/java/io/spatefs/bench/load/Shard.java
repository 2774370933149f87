package io.spatefs.bench.load;

import io.spatefs.protocol.config.WorkShare;
import java.util.SplittableRandom;

/** One of {@code count} generators that divide the workers of a run. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  /** Parses {@code I/N}. Shard N is shard 0, so that numbering from 0 and from 1 both work. */
  public static Shard parse(String text) {
    WorkShare share = WorkShare.parse(text);
    return new Shard(share.index(), share.count());
  }

  /** Returns a generator whose values differ from those of the other shards. */
  public SplittableRandom createRandom(long seed) {
    return new SplittableRandom(seed * count + index);
  }

  public boolean contains(long key) {
    return Math.floorMod(key, count) == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
