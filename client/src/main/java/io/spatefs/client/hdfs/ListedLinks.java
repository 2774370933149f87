package io.spatefs.client.hdfs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Futures;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each symbolic link in a page its target's attributes, in parallel. A link that cannot be
 * followed keeps its own, so that it does not hide the rest of its directory. So does a link to a
 * directory on the listed path, because no recursive listing of Hadoop or fsspec detects a cycle.
 */
final class ListedLinks {
  private static final int SEARCH_ACCESS = 1;

  private final AsyncSpateClient client;
  private final String directory;
  private final Queue<OperationFailedException> failures = new ConcurrentLinkedQueue<>();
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
    return Futures.collectResults(lookups)
        .thenCompose(unused -> links.verifyFailures(page.getDirectoryId()))
        .thenApply(unused -> List.of(entries));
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
        failure -> {
          failures.add(failure);
          return completedFuture(link.attributes());
        });
  }

  /**
   * Fails if a link may have failed only because the listed directory was moved, or lost its search
   * permission.
   */
  private CompletableFuture<?> verifyFailures(long directoryId) {
    if (failures.isEmpty()) {
      return completedFuture(null);
    }
    SpatePath path = SpatePath.parse(directory);
    return client
        .execute(Requests.stat(path))
        .thenCompose(
            reply -> {
              Attributes current = Messages.parse(Attributes.parser(), reply.getAttributes());
              SpatePath resolved = Requests.getResolvedPath(path, reply);
              // The directory may have returned to its path since.
              boolean wasMissing =
                  failures.stream()
                      .map(OperationFailedException::findMissingPath)
                      .filter(Objects::nonNull)
                      .anyMatch(
                          missing -> path.startsWith(missing) || resolved.startsWith(missing));
              if (wasMissing || current.getId() != directoryId) {
                return createFailure(Status.ID_MISMATCH, " was moved during the listing");
              }
              return client.getPrincipal().hasAccess(current, SEARCH_ACCESS)
                  ? completedFuture(null)
                  : createFailure(Status.PERMISSION_DENIED, " may not be searched");
            });
  }

  private CompletableFuture<Void> createFailure(Status status, String reason) {
    return CompletableFuture.failedFuture(new OperationFailedException(status, directory + reason));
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
