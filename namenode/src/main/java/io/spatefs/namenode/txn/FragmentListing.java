package io.spatefs.namenode.txn;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.txn.ListingScheduler.PageKey;
import io.spatefs.namenode.txn.ListingScheduler.SharedPage;
import io.spatefs.protocol.BaseFilter;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a split directory (F3). It reads all fragments, merges and encodes their pages in one
 * run, and then has each fragment validate its page. That run is the listing's linearization point.
 */
final class FragmentListing {
  private static final int MIN_LOCK_MILLIS = 32;
  private static final int MAX_LOCK_DOUBLING_COUNT = 4;

  private final ListingScheduler scheduler;
  private final OwnerTransaction transaction;
  private final long directoryId;
  private int failureCount;
  private long priority;
  private ListingScheduler.@Nullable Permit permit;
  private @Nullable Candidate candidate;

  private record Candidate(
      EntryRow directory, SharedPage page, List<PartitionRequest> validations) {}

  FragmentListing(ListingScheduler scheduler, OwnerTransaction transaction, long directoryId) {
    this.scheduler = scheduler;
    this.transaction = transaction;
    this.directoryId = directoryId;
  }

  long getDirectoryId() {
    return directoryId;
  }

  /** Must be called when the transaction no longer needs the page. */
  void releasePermit() {
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  DirectoryReads.EncodedPage readEncodedPage(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder) {
    SharedPage page = permit == null ? null : permit.findSharedPage();
    EntryRow pageDirectory = directory;
    // With the same path, this listing would have returned the same page at the other's instant.
    if (page == null
        || !CachedEntry.areSameVersions(
            page.pathVersions(), transaction.getReadSet().copyVersions())) {
      if (permit == null || page != null) {
        permit =
            scheduler.requestPermit(
                new PageKey(transaction.getPartition(), directoryId, start, limit));
      }
      ListingScheduler.Permit requested = permit;
      transaction.awaitIfPresent(requested.findWaiters());
      Candidate validated = readFragments(directory, start, limit, encoder);
      page = validated.page;
      pageDirectory = validated.directory;
      requested.sharePage(page);
    }
    transaction.getReadSet().requireDurable(page.requiredSequence());
    return new DirectoryReads.EncodedPage(pageDirectory, page.encoded());
  }

  private Candidate readFragments(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder) {
    if (priority == 0) {
      // A read's request has no timestamp.
      priority = LockHolder.computePriority(transaction.getTimeMicros(), 0);
    }
    List<PartitionRequest> reads = createReads(directory, start, limit);
    if (candidate == null) {
      List<PartitionReply> replies = transaction.getCalls().callAll(reads);
      Page page = mergePages(replies, limit);
      List<CachedEntry> pathVersions = transaction.getReadSet().copyVersions();
      candidate =
          new Candidate(
              directory,
              new SharedPage(
                  encodePage(page, encoder),
                  transaction.getReadSet().getRequiredSequence(),
                  pathVersions,
                  scheduler.getLastSequence()),
              IntStream.range(0, reads.size())
                  .mapToObj(
                      index ->
                          reads.get(index).toBuilder()
                              .setName(page.end().encode())
                              .setValidateFragment(replies.get(index).getRangeReadId())
                              .build())
                  .toList());
    }
    if (transaction.getCalls().callAll(candidate.validations).stream()
            .allMatch(reply -> reply.getStatus() == Status.OK)
        && !candidate.page.encoded().isEmpty()) {
      return candidate;
    }
    reads.forEach(transaction.getResults()::discardCall);
    candidate.validations.forEach(transaction.getResults()::discardCall);
    candidate = null;
    failureCount++;
    throw transaction.retryAfterConflict();
  }

  /** Returns no bytes if the inode of a link is gone, which means that {@code page} is stale. */
  private static ByteString encodePage(Page page, Function<Page, ByteString> encoder) {
    try {
      return encoder.apply(page);
    } catch (OperationException e) {
      if (e.getStatus() != Status.NOT_FOUND) {
        throw e;
      }
      return ByteString.EMPTY;
    }
  }

  private List<PartitionRequest> createReads(EntryRow directory, Name start, int limit) {
    // Four standard deviations make a short page unlikely.
    double meanCount = (double) limit / directory.getFragmentPartitionsCount();
    int fragmentLimit = Math.min(limit, (int) (meanCount + 4 * Math.sqrt(meanCount)) + 20);
    // All names from before the split may be in the range, with the filter's false positives.
    int baseLimit =
        Math.min(
            limit,
            fragmentLimit + BaseFilter.getNameCapacity(directory.getBaseFilter()) + limit / 64);
    return Fragments.listFragments(directory).stream()
        .map(
            fragment ->
                PeerClient.createRequest(fragment, start)
                    .setLimit(
                        fragment.getChildPartition() == directory.getChildPartition()
                            ? baseLimit
                            : fragmentLimit)
                    .setPriority(priority)
                    .setHoldMillis(
                        MIN_LOCK_MILLIS << Math.min(failureCount, MAX_LOCK_DOUBLING_COUNT))
                    .setReadFragment(true)
                    .build())
        .toList();
  }

  /** Returns up to {@code limit} entries of the range that all of {@code replies} cover. */
  private Page mergePages(List<PartitionReply> replies, int limit) {
    Name end = Collections.min(Lists.transform(replies, reply -> Name.decode(reply.getEndName())));
    List<Map.Entry<Name, ByteString>> rows = new ArrayList<>();
    for (PartitionReply reply : replies) {
      for (int index = 0; index < reply.getPage().getNamesCount(); index++) {
        Name name = Name.decode(reply.getPage().getNames(index));
        if (!name.isBefore(end)) {
          break;
        }
        rows.add(Map.entry(name, reply.getPage().getAttributes(index)));
      }
    }
    rows.sort(Map.Entry.comparingByKey());
    return new Page(
        directoryId,
        rows.stream()
            .limit(limit)
            .map(row -> CachedEntry.createDurable(row.getKey(), row.getValue()))
            .toList(),
        rows.size() > limit ? rows.get(limit - 1).getKey().getSuccessor() : end);
  }
}
