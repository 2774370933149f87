package io.spatefs.admin.source;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import io.spatefs.admin.task.Problems;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adds a checksum to each adopted file of another reader, on several threads. */
public final class ChecksummingReader implements EntryReader {
  private static final int MAX_CACHED_CHECKSUM_COUNT = 1 << 18;

  private final EntryReader reader;
  private final int threadCount;
  private final Consumer<String> warnings;
  private final LongAdder failureCount = new LongAdder();
  private volatile String lastFailure = "";

  /** By inode key, so that a file with many hard links is read once. */
  private final Map<String, Supplier<Extent>> linkedChecksums =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_CHECKSUM_COUNT)
          .<String, Supplier<Extent>>build()
          .asMap();

  public ChecksummingReader(EntryReader reader, int threadCount, Consumer<String> warnings) {
    this.reader = reader;
    this.threadCount = threadCount;
    this.warnings = warnings;
  }

  @Override
  public void readEntries(EntrySink sink) throws IOException {
    try (TaskForker.Group group =
        new TaskForker(threadCount, Thread.ofPlatform().daemon().factory()).openGroup()) {
      reader.readEntries(
          (path, entry, origin, inodeKey) -> {
            if (!entry.hasContent()) {
              sink.addEntry(path, entry, origin, inodeKey);
              return;
            }
            group.forkTask(
                () -> {
                  try {
                    sink.addEntry(path, addChecksum(entry, inodeKey), origin, inodeKey);
                  } catch (IllegalArgumentException e) {
                    // The reader would attribute this exception to a later entry.
                    throw new IOException(
                        Problems.escapeControls(
                            (origin.isEmpty() ? path : origin) + ": " + e.getMessage()),
                        e);
                  }
                });
          });
    }
    if (failureCount.sum() > 0) {
      warnings.accept(
          "%s files could not be read and have no checksum, so a change of their ctime makes them unreadable. The last error is: %s"
              .formatted(failureCount, Problems.escapeControls(lastFailure)));
    }
  }

  private EntryRow addChecksum(EntryRow file, String inodeKey) {
    ExternalSource source = file.getContent().getExtents(0).getSource();
    Extent checksummed =
        inodeKey.isEmpty()
            ? computeChecksums(source)
            : linkedChecksums
                .computeIfAbsent(inodeKey, _ -> Suppliers.memoize(() -> computeChecksums(source)))
                .get();
    EntryRow.Builder result = file.toBuilder();
    Extent.Builder extent = result.getContentBuilder().getExtentsBuilder(0);
    extent.getSourceBuilder().setChecksum(checksummed.getSource().getChecksum());
    if (checksummed.hasChecksums()) {
      extent.setChecksums(checksummed.getChecksums());
    }
    return result.build();
  }

  private Extent computeChecksums(ExternalSource source) {
    try {
      // A link or a chmod since the scan must not leave the file without checksums.
      return ExternalSources.createChecksummedExtent(
          source.toBuilder().clearCtimeNanos().build(), LocalHoles::findData);
    } catch (IOException e) {
      // The file's owner may still be able to read it, as under root_squash.
      failureCount.increment();
      lastFailure = String.valueOf(e.getMessage());
      return Extent.getDefaultInstance();
    }
  }
}
