package io.spatefs.admin.importer;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.ContentStore;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.PageWriter;
import io.spatefs.admin.source.LocalHoles;
import io.spatefs.admin.storage.ImportedIds;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ImportPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;

/** The blobs of a bulk import with {@code --copy}. Their names follow from the plan. */
final class BulkCopy {
  private final ImportPlan plan;
  private final ManagedBlobStore store;
  private final DerivedBlobs blobs;
  private final int threadCount;
  private final TaskForker forker;

  BulkCopy(ContentStore contents, ImportPlan plan, int threadCount) {
    this.plan = plan;
    this.threadCount = threadCount;
    store = contents.getBlobStore();
    blobs = new DerivedBlobs(store, plan.getKeySeed());
    forker = new TaskForker(threadCount, Thread.ofPlatform().factory());
  }

  /**
   * Replaces the source of each adopted file among {@code entries} by a durable blob. The contents
   * still need a {@link PageWriter}.
   */
  void copyFiles(Collection<EntryRow.Builder> entries) {
    try (TaskForker.Group group = forker.openGroup()) {
      for (EntryRow.Builder entry : entries) {
        if (entry.hasContent()) {
          group.forkTask(() -> copyFile(entry));
        }
      }
    }
  }

  void deleteTemporaryBlobs() {
    try {
      store.deleteTemporaryBlobs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deleteBlobs() {
    deleteTemporaryBlobs();
    TaskForker.runRange(
        threadCount,
        0,
        threadCount,
        thread -> {
          for (long index = thread; index < plan.getEntryCount(); index += threadCount) {
            long id = ImportedIds.computeId(plan, index);
            blobs.deleteBlob(id, encodeLabel(id));
          }
        });
  }

  private void copyFile(EntryRow.Builder file) throws IOException {
    List<Extent> extents =
        blobs.writeBlob(
            file.getId(),
            encodeLabel(file.getId()),
            ExternalSources.getData(
                file.getContent().getExtents(0).getSource(), LocalHoles::findData));
    file.getContentBuilder()
        .clearExtents()
        .addAllExtents(extents)
        .addAllReferenceCounts(PageWriter.countReferences(extents));
  }

  /** The plan names one version of the source, so an id always comes with the same bytes. */
  private static ByteString encodeLabel(long fileId) {
    return ByteString.copyFrom(Longs.toByteArray(fileId));
  }
}
