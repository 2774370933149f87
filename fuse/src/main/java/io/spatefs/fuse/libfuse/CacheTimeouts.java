package io.spatefs.fuse.libfuse;

import java.time.Duration;

/**
 * How long the kernel may cache all names and attributes, and how long the names of directories.
 */
public record CacheTimeouts(Duration allEntries, Duration directoryNames) {
  double getAttributeSeconds() {
    return allEntries.toMillis() / 1e3;
  }

  double getNameSeconds(Stat stat) {
    boolean directory = (stat.mode() & Stat.S_IFMT) == Stat.S_IFDIR;
    return Math.max(getAttributeSeconds(), directory ? directoryNames.toMillis() / 1e3 : 0);
  }
}
