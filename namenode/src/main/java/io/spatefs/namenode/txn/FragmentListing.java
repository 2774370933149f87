package io.spatefs.namenode.txn;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.cache.PageBuilder;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.protocol.BaseFilter;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.FragmentRead;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a split directory (F3). It reads all fragments, and then has each validate its part.
 * The run that sends the validations is the listing's linearization point.
 */
final class FragmentListing {
  private static final int MIN_LOCK_MILLIS = 32;
  private static final int MAX_LOCK_DOUBLING_COUNT = 4;

  private final OwnerTransaction transaction;
  private final long directoryId;
  private int failureCount;
  private @Nullable Candidate candidate;

  /** {@code encoded} is null until the page has been merged. */
  private record Candidate(
      @Nullable ByteString encoded, long requiredSequence, List<PartitionRequest> validations) {}

  FragmentListing(OwnerTransaction transaction, long directoryId) {
    this.transaction = transaction;
    this.directoryId = directoryId;
  }

  long getDirectoryId() {
    return directoryId;
  }

  ByteString readEncodedPage(
      EntryRow directory, Name start, int limit, Function<Page, ByteString> encoder) {
    List<PartitionRequest> reads = createReads(directory, start, limit);
    List<PartitionReply> replies = transaction.callAll(reads);
    if (candidate == null) {
      // Inodes must be read in this run. Other pages are merged while the ranges are validated.
      candidate =
          new Candidate(
              hasLinks(replies) ? encodePage(mergePages(replies, limit), encoder) : null,
              transaction.getReadSet().getRequiredSequence(),
              createValidations(reads, replies));
      transaction.getResults().startCalls(candidate.validations);
      throw transaction.yieldToNetwork();
    }
    ByteString encoded =
        candidate.encoded != null
            ? candidate.encoded
            : encodePage(mergePages(replies, limit), encoder);
    candidate = new Candidate(encoded, candidate.requiredSequence, candidate.validations);
    if (transaction.callAll(candidate.validations).stream()
            .allMatch(reply -> reply.getStatus() == Status.OK)
        && !encoded.isEmpty()) {
      transaction.getReadSet().requireDurable(candidate.requiredSequence);
      return encoded;
    }
    reads.forEach(transaction.getResults()::discardCall);
    candidate.validations.forEach(transaction.getResults()::discardCall);
    candidate = null;
    failureCount++;
    throw transaction.backOff();
  }

  private static boolean hasLinks(List<PartitionReply> replies) {
    return replies.stream()
        .anyMatch(
            reply ->
                reply.getRange().getPage().getAttributesList().stream()
                    .anyMatch(HardLinks::isLink));
  }

  private static List<PartitionRequest> createValidations(
      List<PartitionRequest> reads, List<PartitionReply> replies) {
    ByteString end = findCommonEnd(replies).encode();
    return IntStream.range(0, reads.size())
        .mapToObj(
            index ->
                reads.get(index).toBuilder()
                    .setName(end)
                    .setValidateFragment(replies.get(index).getRange().getReadId())
                    .build())
        .toList();
  }

  /** Returns the end of the range that all of {@code replies} cover. */
  private static Name findCommonEnd(List<PartitionReply> replies) {
    return Collections.min(
        Lists.transform(replies, reply -> Name.decode(reply.getRange().getEndName())));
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
    double meanCount = (double) limit / (directory.getFragmentPartitionsCount() - 1);
    int fragmentLimit = Math.min(limit, (int) (meanCount + 4 * Math.sqrt(meanCount)) + 10);
    // All names from before the split may be in the range, with the filter's false positives.
    int baseLimit =
        Math.min(
            limit,
            fragmentLimit + BaseFilter.getNameCapacity(directory.getBaseFilter()) + limit / 64);
    return Fragments.listFragments(directory).stream()
        .map(
            fragment ->
                PeerClient.createRequest(fragment, start)
                    .setPriority(transaction.getPriority())
                    .setReadFragment(
                        FragmentRead.newBuilder()
                            .setLimit(
                                fragment.getChildPartition() == directory.getChildPartition()
                                    ? baseLimit
                                    : fragmentLimit)
                            .setHoldMillis(
                                MIN_LOCK_MILLIS << Math.min(failureCount, MAX_LOCK_DOUBLING_COUNT)))
                    .build())
        .toList();
  }

  private Page mergePages(List<PartitionReply> replies, int limit) {
    List<CachedEntry> entries = new ArrayList<>();
    for (PartitionReply reply : replies) {
      ListingPage part = reply.getRange().getPage();
      for (int index = 0; index < part.getNamesCount(); index++) {
        entries.add(
            CachedEntry.createDurable(
                Name.decode(part.getNames(index)), part.getAttributes(index)));
      }
    }
    entries.sort(CachedEntry::compareNames);
    Name end = findCommonEnd(replies);
    PageBuilder page = new PageBuilder(directoryId, limit);
    for (CachedEntry entry : entries) {
      if (entry.compareName(end) >= 0 || !page.addEntry(entry)) {
        break;
      }
    }
    return page.build(end);
  }
}
