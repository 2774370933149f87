package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.ExternalSource;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the blobs, pages and owned sources of one pass's garbage records. Thread-safe. */
final class GarbageDeleter {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageDeleter.class);
  private static final int MAX_PAGE_KEYS_PER_REQUEST = 1000;

  private final SpateClient client;
  private final BlobStore.Deleter blobs;
  private final ParallelTasks deletionTasks;
  private final LongAdder deletedCount = new LongAdder();

  GarbageDeleter(SpateClient client, BlobStore.Deleter blobs, ParallelTasks deletionTasks) {
    this.client = client;
    this.blobs = blobs;
    this.deletionTasks = deletionTasks;
  }

  /** Returns the number of blobs deleted since the previous call. */
  long takeDeletedCount() {
    return deletedCount.sumThenReset();
  }

  /** See {@link BlobStore.Deleter#deleteAbandonedUploads}. */
  void deleteAbandonedUploads(Duration maxAge) throws IOException {
    blobs.deleteAbandonedUploads(maxAge);
  }

  /** Returns for each of {@code records} whether it may be removed. */
  boolean[] deleteContents(List<Garbage> records, Predicate<Garbage> held) throws IOException {
    boolean[] collected = new boolean[records.size()];
    int batchSize = blobs.getBatchSize();
    deletionTasks.runAll(
        IntStream.iterate(0, start -> start < records.size(), start -> start + batchSize)
            .boxed()
            .toList(),
        start -> {
          int end = Math.min(records.size(), start + batchSize);
          List<BlobName> names = new ArrayList<>();
          for (int offset = start; offset < end; offset++) {
            collected[offset] =
                !held.test(records.get(offset)) && collectRecord(records.get(offset), names);
          }
          deleteBlobs(names);
        });
    deletePages(
        IntStream.range(0, collected.length)
            .filter(offset -> collected[offset])
            .mapToObj(offset -> records.get(offset).getPagesList())
            .flatMap(List::stream)
            .toList());
    return collected;
  }

  /**
   * Deletes all but {@code pages} and {@code blob_keys}, which it adds to {@code names}. Returns
   * false if an owned source could not be deleted.
   */
  private boolean collectRecord(Garbage garbage, List<BlobName> names) throws IOException {
    garbage.getBlobKeysList().forEach(key -> names.add(new BlobName(garbage.getFileId(), key)));
    boolean complete = true;
    for (ExternalSource source : garbage.getOwnedSourcesList()) {
      complete &= deleteSource(source);
    }
    for (PageReference subtree : garbage.getSubtreesList()) {
      complete &= collectSubtree(garbage.getFileId(), subtree);
    }
    return complete;
  }

  /** Deletes a page after all that is below it, so a missing page has been dealt with. */
  private boolean collectSubtree(long fileId, PageReference subtree) throws IOException {
    ExtentPage page;
    try {
      page = ContentCalls.readPage(client, subtree);
    } catch (OperationFailedException e) {
      if (e.getStatus() == Status.NOT_FOUND) {
        return true;
      }
      throw e;
    }
    boolean complete = true;
    Set<PageReference> pages = new LinkedHashSet<>(page.getObsoletePagesList());
    List<Extent> blobExtents = new ArrayList<>();
    for (Extent extent : page.getExtentsList()) {
      if (extent.hasInlinePage()) {
        pages.add(extent.getInlinePage());
      } else if (extent.hasPage()) {
        complete &= collectSubtree(fileId, extent.getPage());
      } else if (ExtentMap.isExternal(extent) && extent.getSource().getOwned()) {
        complete &= deleteSource(extent.getSource());
      } else {
        blobExtents.add(extent);
      }
    }
    deleteBlobs(
        ExtentMap.collectKeys(blobExtents).stream().map(key -> new BlobName(fileId, key)).toList());
    deletePages(List.copyOf(pages));
    if (complete) {
      deletePages(List.of(subtree));
    }
    return complete;
  }

  private void deleteBlobs(List<BlobName> names) throws IOException {
    deletedCount.add(blobs.deleteBlobs(names));
  }

  private boolean deleteSource(ExternalSource source) throws IOException {
    blobs.requireValid();
    try {
      ExternalSources.deleteSource(source);
      return true;
    } catch (IOException e) {
      LOGGER.warn("an owned source is left for a later pass: {}", e.toString());
      return false;
    }
  }

  private void deletePages(List<PageReference> pages) throws SpateException {
    Map<Integer, List<PageReference>> pagesByPartition =
        pages.stream().collect(Collectors.groupingBy(PageReference::getPartition));
    for (Map.Entry<Integer, List<PageReference>> entry : pagesByPartition.entrySet()) {
      List<ByteString> keys = entry.getValue().stream().map(PageReference::getKey).toList();
      for (int start = 0; start < keys.size(); start += MAX_PAGE_KEYS_PER_REQUEST) {
        ClientRequest.Builder request =
            ContentCalls.createRequest(entry.getKey())
                .setCollectGarbage(CollectGarbageRequest.getDefaultInstance());
        request
            .getCollectGarbageBuilder()
            .addAllPageKeys(
                keys.subList(start, Math.min(keys.size(), start + MAX_PAGE_KEYS_PER_REQUEST)));
        client.execute(request);
      }
    }
  }
}
