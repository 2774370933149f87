package io.spatefs.admin.importer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.TrashCollector;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.protocol.wire.PartitionHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses to adopt a directory in which the collector will delete a source of a deleted file. */
final class DeletedSources {
  private final Path directory;
  private final AtomicReference<@Nullable Path> deletedSource = new AtomicReference<>();

  DeletedSources(Path directory) throws IOException {
    this.directory = directory.toRealPath();
  }

  void requireNone(SpateClient client) throws IOException {
    new TrashCollector(client).visitDeletedSources(this::visitSource);
    throwIfFound();
  }

  void requireNone(NamespaceRows rows) {
    IntStream.range(0, rows.getPartitionCount())
        .parallel()
        .forEach(partition -> scanPartition(rows, partition));
    throwIfFound();
  }

  private void scanPartition(NamespaceRows rows, int partition) {
    PartitionHeader header = Messages.parse(PartitionHeader.parser(), rows.readHeader(partition));
    if (header.getTrashQueuesCount() == 0
        && header.getGarbageStartIndex() == header.getGarbageEndIndex()) {
      return;
    }
    for (byte tag : TrashRows.DELETED_SOURCE_TAGS) {
      rows.scanRows(
          partition,
          KeyRange.ofTag(tag),
          (key, value) -> TrashRows.listOwnedPaths(key, value).forEach(this::visitSource));
    }
  }

  private void visitSource(ByteString encodedPath) {
    Path source = ExternalSources.getPath(ExternalSource.newBuilder().setPath(encodedPath).build());
    try {
      if (deletedSource.get() == null && source.toRealPath().startsWith(directory)) {
        deletedSource.set(source);
      }
    } catch (IOException _) {
      // The import cannot adopt a file that it cannot reach.
    }
  }

  private void throwIfFound() {
    Path source = deletedSource.get();
    checkArgument(
        source == null,
        "%s belongs to a deleted file of an import with --own-source, so the collector will delete it; run spate trash restore, or import with --copy",
        source);
  }
}
