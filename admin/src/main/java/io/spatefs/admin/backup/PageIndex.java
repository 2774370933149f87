package io.spatefs.admin.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.admin.content.FileScanner;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PageReference;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The extent pages of a generation. A page may be in any segment, so all are copied to a table when
 * the first one is needed. Thread-safe.
 */
final class PageIndex implements FileScanner.PageRows, AutoCloseable {
  private final Generation generation;
  private final int threadCount;
  private final boolean omitsInlinePages;
  private @Nullable ScratchTable table;

  private PageIndex(Generation generation, int threadCount, boolean omitsInlinePages) {
    this.generation = generation;
    this.threadCount = threadCount;
    this.omitsInlinePages = omitsInlinePages;
  }

  static PageIndex withAllPages(Generation generation, int threadCount) {
    return new PageIndex(generation, threadCount, false);
  }

  /**
   * A page with only inline bytes, which most small files have, is not copied and loads as empty.
   */
  static PageIndex withoutInlinePages(Generation generation, int threadCount) {
    return new PageIndex(generation, threadCount, true);
  }

  @Override
  public ExtentPage loadPage(PageReference reference) throws IOException {
    boolean inline =
        reference.getInlineBytes() > 0 && reference.getInlineBytes() == reference.getDataBytes();
    return omitsInlinePages && inline
        ? ExtentPage.getDefaultInstance()
        : FileScanner.PageRows.super.loadPage(reference);
  }

  @Override
  public @Nullable ByteString readRow(int partition, ByteString key) {
    return loadTable().findValue(key);
  }

  private synchronized ScratchTable loadTable() {
    if (table == null) {
      ScratchTable pages = new ScratchTable();
      table = pages;
      generation.readPartitions(
          threadCount, (_, _, rows) -> rows.forEachRemaining(row -> addPage(row, pages)));
    }
    return table;
  }

  private void addPage(Mutation row, ScratchTable pages) {
    if (Segment.isPage(row) && !(omitsInlinePages && isInline(row.getValue()))) {
      pages.putRow(row.getKey(), row.getValue());
    }
  }

  private static boolean isInline(ByteString page) {
    try {
      List<Extent> extents = ExtentPage.parseFrom(page).getExtentsList();
      return ExtentMap.countInlineBytes(extents) > 0 && ExtentMap.isFullyInline(extents);
    } catch (InvalidProtocolBufferException _) {
      // Loading the page reports its file.
      return false;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (table != null) {
      table.close();
    }
  }
}
