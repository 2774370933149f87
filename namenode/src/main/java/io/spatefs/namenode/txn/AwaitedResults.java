package io.spatefs.namenode.txn;

import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls and store reads of one transaction, whose results are kept from run to run. One that
 * was started under a lock is discarded with the lock.
 */
final class AwaitedResults implements PeerCalls, StoreReads {
  private final TransactionServices services;
  private final OwnerTransaction transaction;
  private final Map<PartitionRequest, Result<PartitionReply>> calls = new HashMap<>();
  private final Map<Read, Result<ReadResult>> reads = new HashMap<>();

  private static final class Result<T> {
    final boolean underLock;
    final WaitList waiters = new WaitList();

    /** Store reads: the commit that must be durable before the read is sent. */
    long sequence;

    boolean sent;
    @Nullable T value;

    Result(boolean underLock) {
      this.underLock = underLock;
    }

    void complete(T received) {
      value = received;
      waiters.wakeAll();
    }
  }

  AwaitedResults(TransactionServices services, OwnerTransaction transaction) {
    this.services = services;
    this.transaction = transaction;
  }

  private boolean hasReply(PartitionRequest request) {
    Result<PartitionReply> result = calls.get(request);
    return result != null && result.value != null;
  }

  /** Sends all {@code requests} at once, and suspends until each has a final reply. */
  @Override
  public List<PartitionReply> callAll(List<PartitionRequest> requests) {
    List<Result<PartitionReply>> results = requests.stream().map(this::startCall).toList();
    List<PartitionReply> replies = results.stream().map(this::awaitValue).toList();
    // A parallel call must find its own refusal, or it would be resent without a backoff.
    if (calls
        .values()
        .removeIf(
            result ->
                result.value != null
                    && Statuses.isRetryable(result.value.getStatus())
                    && results.contains(result))) {
      throw transaction.backOff();
    }
    return replies;
  }

  @Override
  public PartitionReply callWithoutLocks(PartitionRequest request) {
    if (!hasReply(request)) {
      transaction.releaseLocks();
    }
    return call(request);
  }

  @Override
  public Suspension repeatCall(PartitionRequest request) {
    transaction.releaseLocks();
    discardCall(request);
    return transaction.retryAfterConflict();
  }

  @Override
  public @Nullable PartitionReply callIfContended(PartitionRequest request) {
    return !transaction.holdsLocks() && transaction.isUnchangedSinceLockWait()
        ? call(request)
        : null;
  }

  /** Sends all {@code requested} reads at once, and suspends until each has returned. */
  @Override
  public List<ReadResult> readAllRows(List<Read> requested) {
    OwnedPartition partition = transaction.getPartition();
    List<Result<ReadResult>> results =
        requested.stream().map(read -> startRead(partition, read)).toList();
    List<ReadResult> rows = results.stream().map(this::awaitValue).toList();
    if (rows.stream().anyMatch(ReadResult::getFenced)) {
      // Not an error: a mutation would store that as its outcome.
      reads.clear();
      throw transaction.backOff();
    }
    return rows;
  }

  @Override
  public ReadResult readRows(Read.Builder read) {
    return readAllRows(List.of(read.build())).getFirst();
  }

  @Override
  public ReadResult scanEntries(EntryRow directory, Name start, Read.Builder filter) {
    services.resolver().requireListable(transaction, directory, start);
    return readRows(
        filter
            .setKey(RecordKeys.encodeEntryKey(directory.getId(), start.bytes()))
            .setEndKey(RecordKeys.encodeEntryKey(directory.getId(), Name.MAX.bytes())));
  }

  void discardCall(PartitionRequest request) {
    calls.remove(request);
  }

  void discardUnderLock() {
    calls.values().removeIf(result -> result.underLock);
    reads.values().removeIf(result -> result.underLock);
  }

  private Result<PartitionReply> startCall(PartitionRequest request) {
    PartitionReply.Builder inlineReply =
        request.getPartition() == transaction.getPartitionIndex()
                && transaction.findPartition() != null
            ? services.inlineResponder().answerInline(transaction, request)
            : null;
    if (inlineReply != null) {
      Result<PartitionReply> answered = new Result<>(false);
      answered.complete(inlineReply.build());
      return answered;
    }
    Result<PartitionReply> result =
        calls.computeIfAbsent(request, _ -> new Result<>(transaction.holdsLocks()));
    if (!result.sent) {
      result.sent = true;
      PartitionRequest.Builder sent = request.toBuilder();
      services
          .peers()
          .call(
              result.underLock ? sent.setPriority(transaction.getPriority()) : sent,
              reply -> result.complete(reply.build()));
    }
    return result;
  }

  private Result<ReadResult> startRead(OwnedPartition partition, Read read) {
    CommitLog log = partition.getLog();
    Result<ReadResult> result = reads.get(read);
    if (result == null) {
      result = new Result<>(transaction.holdsLocks());
      result.sequence = log.getLastSequence();
      reads.put(read, result);
    }
    if (!result.sent) {
      transaction.awaitDurable(log, result.sequence);
      services.storeReader().requireCapacity(read.getBypassCache());
      result.sent = true;
      services
          .storeReader()
          .read(
              partition,
              log.createRead(read.getKey()).mergeFrom(read),
              transaction.getRequestClass() == RequestClass.CLIENT_MUTATION,
              result::complete);
    }
    return result;
  }

  private <T> T awaitValue(Result<T> result) {
    if (result.value == null) {
      throw transaction.suspendOn(result.waiters);
    }
    return result.value;
  }
}
