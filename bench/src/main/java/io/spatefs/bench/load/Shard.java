package io.spatefs.bench.load;

/** One of {@code count} generators that divide the workers of a run. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  /** Parses {@code I/N}. Shard N is shard 0, so that numbering from 0 and from 1 both work. */
  public static Shard parse(String text) {
    if (text.matches("\\d{1,6}/\\d{1,6}")) {
      int index = Integer.parseInt(text.substring(0, text.indexOf('/')));
      int count = Integer.parseInt(text.substring(text.indexOf('/') + 1));
      if (count > 0 && index <= count) {
        return new Shard(index % count, count);
      }
    }
    throw new IllegalArgumentException(
        "--shard is '" + text + "'; expected I/N with 0 <= I <= N and N >= 1");
  }

  public boolean contains(long key) {
    return Math.floorMod(key, count) == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
