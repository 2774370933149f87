package io.spatefs.client.content;

/** {@code lseek(SEEK_DATA)}, which Java 17 cannot call. */
public interface DataSeeker {
  /** Skips nothing, so holes are read as zeros. */
  DataSeeker NONE = (descriptor, offset) -> offset;

  /** Returns the provider on the class path, which the spate command has, or {@link #NONE}. */
  static DataSeeker getInstalled() {
    return InstalledSeeker.INSTANCE;
  }

  /** Returns where the hole at {@code offset} ends: {@link Long#MAX_VALUE} if no data follows. */
  long findData(int descriptor, long offset);
}
