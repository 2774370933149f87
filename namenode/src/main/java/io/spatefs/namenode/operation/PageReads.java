package io.spatefs.namenode.operation;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.Lock;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.PageBuffer;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.OperationType;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The extent pages that one task reads, from any partition. Pages are immutable. */
final class PageReads {
  private static final long MAX_CACHED_BYTES = 4 << 20;

  private final Task<?> task;
  private final Map<ByteString, ExtentPage> loadedPages = new HashMap<>();
  private final WaitList waiters = new WaitList();
  private int pendingCount;
  private Status failure = Status.OK;

  PageReads(Task<?> task) {
    this.task = task;
  }

  /** Creates the cache of recently written pages, which a file's next edit mostly needs. */
  static Cache<ByteString, ExtentPage> createCache() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_CACHED_BYTES)
        .<ByteString, ExtentPage>weigher((_, page) -> page.getSerializedSize())
        .build();
  }

  /** Starts a change of {@code file}, whose methods may suspend the task. */
  ContentChange startChange(Attributes parent, Name name, Attributes file) {
    return new ContentChange(
        file, new PageBuffer(pages -> awaitPages(parent, name, pages), task.partitionIndex));
  }

  private List<ExtentPage> awaitPages(
      Attributes parent, Name name, List<PageReference> references) {
    List<ExtentPage> pages = new ArrayList<>();
    List<PageReference> missing = new ArrayList<>();
    for (PageReference reference : references) {
      ExtentPage page =
          loadedPages.computeIfAbsent(
              reference.getKey(), task.driver.writer.pageCache::getIfPresent);
      if (page == null) {
        missing.add(reference);
      } else {
        pages.add(page);
      }
    }
    if (missing.isEmpty()) {
      return pages;
    }
    // Without the lock, other writers could replace the pages faster than this task reads them.
    task.driver.writer.lock(task, parent, name, Lock.Mode.WRITE);
    if (pendingCount == 0) {
      if (failure != Status.OK) {
        throw new OperationException(
            Statuses.isRetryable(failure) ? Status.UNAVAILABLE : Status.INVALID_ARGUMENT,
            "a page of the file's extents could not be read: " + failure);
      }
      missing.forEach(this::requestPage);
    }
    throw task.suspendOn(waiters);
  }

  private void requestPage(PageReference reference) {
    ClientRequest.Builder request =
        ClientRequest.newBuilder()
            .setType(OperationType.READ_EXTENT_PAGE)
            .setPath(SpatePath.ROOT.encode())
            .setPartition(reference.getPartition());
    request.getContentBuilder().addPageKeys(reference.getKey()).setWithSecrets(true);
    pendingCount++;
    task.driver.enqueue(
        new ReadExtentPage(
            new ClientCall(
                task.driver,
                request.build(),
                Principal.SERVER,
                reply -> {
                  if (reply.getStatus() == Status.OK) {
                    loadedPages.put(reference.getKey(), reply.getContent().getPage());
                  } else {
                    failure = reply.getStatus();
                  }
                  if (--pendingCount == 0) {
                    waiters.wakeAll();
                  }
                })));
  }
}
