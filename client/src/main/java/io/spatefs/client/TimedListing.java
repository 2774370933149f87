package io.spatefs.client;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Fetches one page of a listing, and then the times of all its subdirectories in parallel. */
final class TimedListing {
  /** The page is fetched again if a subdirectory left it before its time was read. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final ClientSession session;
  private final SpatePath directory;
  private final Supplier<CompletableFuture<ClientReply>> pageReader;

  /** By directory id. A further attempt asks only for the subdirectories that are new. */
  private final Map<Long, Long> childChangeMicros = new ConcurrentHashMap<>();

  private int attemptCount;

  TimedListing(
      ClientSession session,
      SpatePath directory,
      Supplier<CompletableFuture<ClientReply>> pageReader) {
    this.session = session;
    this.directory = directory;
    this.pageReader = pageReader;
  }

  CompletableFuture<ListingPage> fetchPage() {
    attemptCount++;
    return pageReader.get().thenCompose(this::fetchTimes);
  }

  private CompletableFuture<ListingPage> fetchTimes(ClientReply reply) {
    ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
    SpatePath parent = Requests.getResolvedPath(directory, reply);
    List<CompletableFuture<Boolean>> queries = new ArrayList<>();
    for (int index = 0; index < page.getNamesCount(); index++) {
      if (DirectoryTimes.isDirectory(page.getAttributes(index))) {
        queries.add(fetchTime(parent, DirectoryEntry.decode(page, index)));
      }
    }
    if (queries.isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    return Futures.collectResults(queries)
        .thenCompose(
            found ->
                !found.contains(false) || attemptCount == MAX_ATTEMPT_COUNT
                    ? CompletableFuture.completedFuture(applyTimes(page))
                    : fetchPage());
  }

  /** Returns false if the name of {@code child} no longer holds that directory. */
  private CompletableFuture<Boolean> fetchTime(SpatePath parent, DirectoryEntry child) {
    long id = child.attributes().getId();
    if (childChangeMicros.containsKey(id)) {
      return CompletableFuture.completedFuture(true);
    }
    return Futures.recover(
        Futures.catchInvalidPath(
                () -> {
                  ClientRequest.Builder query =
                      Requests.getChildChangeTime(parent.resolve(child.name()));
                  return session.execute(query.setExpectedId(id).build());
                })
            .thenApply(
                reply -> {
                  childChangeMicros.put(id, reply.getChildChangeMicros());
                  return true;
                }),
        // A caller who may list the parent but not search it cannot stat the child either.
        failure ->
            CompletableFuture.completedFuture(
                failure.getStatus() == Status.PERMISSION_DENIED
                    || failure.getStatus() == Status.INVALID_PATH));
  }

  private ListingPage applyTimes(ListingPage page) {
    ListingPage.Builder timed = page.toBuilder();
    for (int index = 0; index < page.getNamesCount(); index++) {
      if (DirectoryTimes.isDirectory(page.getAttributes(index))) {
        Attributes stored = Messages.parse(Attributes.parser(), page.getAttributes(index));
        Long micros = childChangeMicros.get(stored.getId());
        timed.setAttributes(
            index,
            micros == null
                ? DirectoryTimes.omitTimes(page.getAttributes(index))
                : DirectoryTimes.apply(stored, micros).toByteString());
      }
    }
    return timed.build();
  }
}
