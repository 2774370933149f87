package io.spatefs.bench.workload;

import java.util.random.RandomGenerator;

/** Entries that no worker changes, so that every answer about them is known. */
public interface ReadSource {
  Step statFile(RandomGenerator random);

  Step listDirectory(RandomGenerator random);

  /** Returns a source that reads from {@code other} with {@code probability}, else from this. */
  default ReadSource mixWith(ReadSource other, double probability) {
    ReadSource base = this;
    return new ReadSource() {
      @Override
      public Step statFile(RandomGenerator random) {
        return drawSource(random).statFile(random);
      }

      @Override
      public Step listDirectory(RandomGenerator random) {
        return drawSource(random).listDirectory(random);
      }

      private ReadSource drawSource(RandomGenerator random) {
        return random.nextDouble() < probability ? other : base;
      }
    };
  }
}
