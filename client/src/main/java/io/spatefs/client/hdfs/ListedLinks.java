package io.spatefs.client.hdfs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Futures;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each symbolic link in a page its target's attributes, in parallel. A link that cannot be
 * followed keeps its own, so that it does not hide the rest of its directory. So does a link to a
 * directory on the listed path, because no recursive listing of Hadoop or fsspec detects a cycle.
 */
final class ListedLinks {
  private final AsyncSpateClient client;
  private final String directory;
  private @Nullable CompletableFuture<List<Long>> pathIds;

  private ListedLinks(AsyncSpateClient client, String directory) {
    this.client = client;
    this.directory = directory;
  }

  static CompletableFuture<List<ListedEntry>> decodePage(
      SpateClient client, String directory, ListingPage page) {
    ListedLinks links = new ListedLinks(client.getAsyncClient(), directory);
    ListedEntry[] entries = new ListedEntry[page.getNamesCount()];
    List<CompletableFuture<Void>> lookups = new ArrayList<>();
    for (int index = 0; index < entries.length; index++) {
      DirectoryEntry entry = DirectoryEntry.decode(page, index);
      try {
        entries[index] = new ListedEntry(entry.name(), entry.requireAttributes(directory));
      } catch (OperationFailedException e) {
        return CompletableFuture.failedFuture(e);
      }
      if (entry.attributes().getType() == EntryType.SYMLINK) {
        int linkIndex = index;
        lookups.add(
            links
                .followLink(entry)
                .thenAccept(target -> entries[linkIndex] = new ListedEntry(entry.name(), target)));
      }
    }
    return Futures.collectResults(lookups).thenApply(unused -> List.of(entries));
  }

  private CompletableFuture<Attributes> followLink(DirectoryEntry link) {
    return Futures.recover(
        client
            .stat(directory + "/" + link.name())
            .thenCompose(
                target ->
                    target.getType() == EntryType.DIRECTORY
                        ? fetchPathIds()
                            .thenApply(
                                ids -> ids.contains(target.getId()) ? link.attributes() : target)
                        : completedFuture(target)),
        failure -> completedFuture(link.attributes()));
  }

  /** Returns the ids of the directories that the prefixes of the listed path lead to. */
  private synchronized CompletableFuture<List<Long>> fetchPathIds() {
    if (pathIds == null) {
      SpatePath path = SpatePath.parse(directory);
      pathIds =
          Futures.collectResults(
              IntStream.rangeClosed(0, path.getDepth())
                  .mapToObj(
                      depth ->
                          client.withoutDirectoryTimes().stat(path.getPrefix(depth).toString()))
                  .map(prefix -> prefix.thenApply(Attributes::getId))
                  .toList());
    }
    return pathIds;
  }
}
