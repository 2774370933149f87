package io.spatefs.admin.source;

import com.google.protobuf.ByteString;
import io.spatefs.admin.task.Problems;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExternalSource;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Adopts the files of a listing from the directory that it describes. A listing exists to save a
 * system call per file, so only a sample is examined, to catch a wrong directory.
 */
public final class ListedFiles {
  private static final int SAMPLE_SIZE = 100;

  private final Path directory;
  private final ByteString prefix;
  private final Adoption adoption;
  private final List<ExternalSource> sample = new ArrayList<>();

  public ListedFiles(Path directory, Adoption adoption) throws IOException {
    this.directory = directory.toRealPath();
    this.adoption = adoption;
    prefix =
        this.directory.getNameCount() == 0
            ? ByteString.EMPTY
            : ByteString.copyFrom(LocalPaths.getBytes(this.directory));
  }

  /** Returns {@code entry}, with contents if it is a file that has bytes. */
  EntryRow adoptFile(SpatePath path, EntryRow entry) {
    if (entry.getType() != EntryType.FILE || entry.getSize() == 0) {
      return entry;
    }
    ExternalSource source =
        ExternalSource.newBuilder()
            .setPath(prefix.concat(ByteString.copyFrom(FileNames.unescape(path.toString()))))
            .setSize(entry.getSize())
            .setMtimeNanos(FileTime.from(Timestamps.getMtime(entry)).to(TimeUnit.NANOSECONDS))
            .setOwned(adoption == Adoption.OWNED)
            .build();
    if (sample.size() < SAMPLE_SIZE) {
      sample.add(source);
    }
    return entry.toBuilder().setContent(ExternalSources.createContent(source)).build();
  }

  void requireMatch() throws IOException {
    IOException lastFailure = null;
    for (ExternalSource source : sample) {
      try {
        // The check of a source uses neither a blob store nor a file id.
        StoredContents.checkExtent(
            new DirectoryBlobStore(directory), 0, Extent.newBuilder().setSource(source).build());
        return;
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    if (lastFailure != null) {
      throw new IOException(
          "--source is %s, where none of the listing's first %d files can be read: %s"
              .formatted(
                  directory,
                  sample.size(),
                  Problems.escapeControls(String.valueOf(lastFailure.getMessage()))),
          lastFailure);
    }
  }
}
