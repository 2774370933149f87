package io.spatefs.client.hdfs;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.wire.ListingPage;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A listing whose pages are converted on other threads while the next ones are fetched. Converting
 * a page takes about as long as fetching it. A failure is an {@link UncheckedIOException}.
 */
final class ConvertedListing<T> implements Iterator<T> {
  private static final int MAX_PENDING_PAGES = 8;

  private final SpateClient client;
  private final String directory;
  private final Function<DirectoryEntry, T> converter;
  private final Deque<CompletableFuture<List<T>>> pendingPages = new ArrayDeque<>();
  private ListingPage lastPage;
  private Iterator<T> entries;

  ConvertedListing(SpateClient client, String directory, Function<DirectoryEntry, T> converter)
      throws SpateException {
    this.client = client;
    this.directory = directory;
    this.converter = converter;
    lastPage = client.listPage(directory, Requests.DEFAULT_PAGE_SIZE, null);
    entries = convertPage(lastPage).iterator();
  }

  @Override
  public boolean hasNext() {
    while (!entries.hasNext() && (lastPage.getHasMore() || !pendingPages.isEmpty())) {
      fetchPages();
      entries = pendingPages.remove().join().iterator();
    }
    return entries.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return entries.next();
  }

  private void fetchPages() {
    try {
      while (lastPage.getHasMore() && pendingPages.size() < MAX_PENDING_PAGES) {
        ListingPage page = client.listPage(directory, Requests.DEFAULT_PAGE_SIZE, lastPage);
        pendingPages.add(CompletableFuture.supplyAsync(() -> convertPage(page)));
        lastPage = page;
      }
    } catch (SpateException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private List<T> convertPage(ListingPage page) {
    return IntStream.range(0, page.getNamesCount())
        .mapToObj(index -> converter.apply(DirectoryEntry.decode(page, index)))
        .toList();
  }
}
