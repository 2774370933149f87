package io.spatefs.bench.workload;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates one entry and then renames it again and again. */
final class RenameWorker implements Worker {
  private final EntryType type;
  private final boolean acrossDirectories;
  private final Supplier<SpatePath> newPaths;
  private @Nullable OwnedEntry entry;
  private SpatePath path = SpatePath.ROOT;

  RenameWorker(EntryType type, boolean acrossDirectories, Supplier<SpatePath> newPaths) {
    this.type = type;
    this.acrossDirectories = acrossDirectories;
    this.newPaths = newPaths;
  }

  @Override
  public Step createNextStep() {
    SpatePath source = path;
    path = newPaths.get();
    if (entry == null) {
      entry = new OwnedEntry(type);
      return entry.createAt(path);
    }
    if (!acrossDirectories) {
      path = source.getParent().resolve(path.getName());
    }
    return entry.rename(source, path);
  }

  @Override
  public void reset() {
    entry = null;
  }
}
