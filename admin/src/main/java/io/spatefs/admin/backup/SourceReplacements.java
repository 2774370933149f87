package io.spatefs.admin.backup;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.content.DerivedBlobs;
import io.spatefs.admin.content.PageWriter;
import io.spatefs.admin.content.StorageKeys;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.client.content.DataRuns;
import io.spatefs.client.content.StoredContents;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Turns the copies of adopted sources into blobs, without their holes. Thread-safe. */
final class SourceReplacements implements AutoCloseable {
  /** Version 0.2 wrote the zeros too, and a secret must never encrypt other bytes. */
  private static final ByteString LABEL_SUFFIX = ByteString.copyFromUtf8("sparse");

  /** Has a row for each file id, and under the id and a source's key the extents of its blob. */
  private final ScratchTable table = new ScratchTable();

  /** Writes the blob for {@code extents}, which share the source that {@code data} comes from. */
  void addBlob(DerivedBlobs blobs, long fileId, List<Extent> extents, DataRuns data)
      throws IOException {
    ByteString sourceKey = StorageKeys.getKey(extents.getFirst());
    ByteString label = sourceKey.concat(LABEL_SUFFIX);
    ByteString rowKey = encodeId(fileId).concat(sourceKey);
    List<Extent> written = blobs.writeBlob(fileId, label, data);
    if (table.findValue(rowKey) == null && replaceExtents(extents, written).isEmpty()) {
      // The file uses only holes of the source, so nothing would ever collect the blob.
      blobs.deleteBlob(fileId, label);
    }
    table.putRow(encodeId(fileId), sourceKey);
    table.putRow(rowKey, ExtentPage.newBuilder().addAllExtents(written).build().toByteString());
  }

  /** Returns the contents of {@code file}, in new trees if a blob has replaced its source. */
  FileContent convertContent(
      EntryRow file, StoredContents.PageLoader savedPages, PageWriter newPages) {
    FileContent content = file.getContent();
    if (table.findValue(encodeId(file.getId())) == null) {
      return content;
    }
    List<Extent> saved = new ArrayList<>();
    List<Extent> detached = new ArrayList<>();
    ExtentMap counts = new ExtentMap(List.of());
    try {
      StoredContents.visitExtents(content.getReferenceCountsList(), savedPages, counts::put);
      StoredContents.visitExtents(content.getExtentsList(), savedPages, saved::add);
      StoredContents.visitExtents(content.getDetachedPagesList(), savedPages, detached::add);
    } catch (IOException _) {
      // A file that lacks a page stays as it is, for fsck to report.
      return content;
    }
    ByteString row =
        saved.stream()
            .filter(ExtentMap::isExternal)
            .findFirst()
            .map(
                extent ->
                    table.findValue(encodeId(file.getId()).concat(StorageKeys.getKey(extent))))
            .orElse(null);
    if (row == null) {
      return content;
    }
    List<Extent> extents =
        replaceExtents(saved, Messages.parse(ExtentPage.parser(), row).getExtentsList());
    // A count that disagrees with the saved extents stays, so that fsck still reports the damage.
    for (Extent item : countReferences(saved, detached)) {
      if (item.equals(counts.findNext(item.getFileOffset()))) {
        counts.removeRange(item.getFileOffset(), ExtentMap.getEnd(item));
      }
    }
    countReferences(extents, detached).forEach(counts::put);
    return newPages.packContent(
        content.toBuilder()
            .clearExtents()
            .addAllExtents(extents)
            .clearReferenceCounts()
            .addAllReferenceCounts(counts.toList())
            .build());
  }

  private static List<Extent> countReferences(List<Extent> extents, List<Extent> detached) {
    return PageWriter.countReferences(Iterables.concat(extents, detached));
  }

  /** The file offsets of {@code written} are offsets in the source. */
  private static List<Extent> replaceExtents(List<Extent> extents, List<Extent> written) {
    ExtentMap sourceData = new ExtentMap(written);
    List<Extent> replaced = new ArrayList<>();
    for (Extent extent : extents) {
      if (!ExtentMap.isExternal(extent)) {
        replaced.add(extent);
        continue;
      }
      long start = extent.getBlobOffset();
      long end = start + extent.getLength();
      for (Extent data = sourceData.findNext(start);
          data != null && data.getFileOffset() < end;
          data = sourceData.findNext(ExtentMap.getEnd(data))) {
        replaced.add(
            ExtentMap.shift(ExtentMap.slice(data, start, end), extent.getFileOffset() - start));
      }
    }
    return replaced;
  }

  private static ByteString encodeId(long fileId) {
    return ByteString.copyFrom(Longs.toByteArray(fileId));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
