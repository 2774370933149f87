package io.spatefs.protocol;

import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import java.util.stream.Collectors;

/** Reads an {@link EntryPath}. */
public final class EntryPaths {
  private EntryPaths() {}

  /** Returns the id of the entry at locator {@code index} of the path to {@code leafId}. */
  public static long getEntryId(EntryPath path, int index, long leafId) {
    return index + 1 < path.getLocatorsCount()
        ? path.getLocators(index + 1).getDirectoryId()
        : leafId;
  }

  public static String formatPath(EntryPath path) {
    return path.getLocatorsList().stream()
        .map(EntryLocator::getName)
        .map(name -> name.toStringUtf8())
        .collect(Collectors.joining("/", "/", ""));
  }
}
