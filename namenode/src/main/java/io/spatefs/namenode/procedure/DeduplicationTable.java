package io.spatefs.namenode.procedure;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.commit.HybridClock;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.protocol.CallerIdTimes;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes retries take effect exactly once (E1 to E3).
 *
 * <p>An attempt is delivered at most once. So a first attempt can have a stored outcome only if a
 * retry overtook it, and it skips the store lookup if it is newer than every retry that its
 * partition has seen. Any attempt skips it if it is newer than every outcome, as are most retries
 * after a takeover. No outcome needs to be cached.
 */
final class DeduplicationTable {
  private static final int DELETION_DELAYS_PER_RETENTION = 16;

  private final EventLoop loop;
  private final Duration deletionDelay;
  private final Set<OwnedPartition> expiringPartitions = new HashSet<>();
  private final HybridClock clock;
  private final Lease lease;
  private final long retentionMicros;
  private final Map<RequestId, Registration> undecided = new HashMap<>();

  /** A caller can choose the other components, so only the user keeps outcomes private. */
  private record RequestId(
      int partition, long timestampMicros, long sessionId, long sequence, String user) {
    ByteString encodeKeyPrefix() {
      return RecordKeys.encodeOutcomeKey(timestampMicros, sessionId, sequence);
    }

    ByteString encodeKey() {
      return encodeKeyPrefix().concat(ByteString.copyFromUtf8(user));
    }
  }

  /**
   * A running mutation. While it is registered, no other decides its id.
   *
   * @param current if false, the id's timestamp is not of the present fleet time, and it never runs
   *     (T2)
   * @param mayHaveOutcome whether the store has to be asked
   */
  record Registration(
      RequestId id,
      OwnerTransaction transaction,
      ClientProcedure procedure,
      boolean current,
      boolean mayHaveOutcome) {}

  DeduplicationTable(Environment environment) {
    this.loop = environment.loop();
    this.deletionDelay =
        environment.options().outcomeRetention().dividedBy(DELETION_DELAYS_PER_RETENTION);
    this.clock = environment.clock();
    this.lease = environment.lease();
    this.retentionMicros = environment.options().outcomeRetention().toNanos() / 1000;
  }

  /**
   * Throws a retryable error if the id is running. The earlier task then answers the later attempt.
   */
  Registration register(OwnerTransaction transaction, ClientProcedure procedure) {
    ClientRequest request = procedure.getRequest();
    long timestampMicros = request.getTimestampMicros();
    PartitionHeader.Builder header = transaction.getPartition().getLog().getHeader();
    boolean current =
        (request.hasTimeEpoch()
                ? request.getTimeEpoch() >= header.getTimeEpoch()
                : !CallerIdTimes.isExpired(header, timestampMicros))
            && (timestampMicros <= clock.getLastMicros() + retentionMicros
                || timestampMicros <= clock.readMicros() + retentionMicros);
    if (request.getAttempt() != 1 && current) {
      header.setRetryWatermarkMicros(Math.max(header.getRetryWatermarkMicros(), timestampMicros));
    }
    RequestId id =
        new RequestId(
            request.getPartition(),
            timestampMicros,
            request.getSessionId(),
            request.getSequence(),
            procedure.getPrincipal().user());
    Registration registration =
        new Registration(
            id, transaction, procedure, current, !current || mayHaveStoredOutcome(request, header));
    Registration running = undecided.putIfAbsent(id, registration);
    if (running == null) {
      return registration;
    }
    if (request.getAttempt() > running.procedure.getRequest().getAttempt()) {
      running.procedure.exchangeAttempts(procedure);
      running.transaction.recordProgress();
    }
    throw new OperationException(Status.UNAVAILABLE, "superseded by a later attempt");
  }

  /** Release 0.1, whose requests have no time epoch, did not record its newest outcome. */
  private static boolean mayHaveStoredOutcome(
      ClientRequest request, PartitionHeader.Builder header) {
    return request.getTimestampMicros() <= header.getRetryWatermarkMicros()
        && (!request.hasTimeEpoch()
            || request.getTimestampMicros() <= header.getNewestOutcomeMicros());
  }

  void unregister(Registration registration) {
    undecided.remove(registration.id);
  }

  /** Returns the outcome of an earlier attempt, or null if the mutation may run. May suspend. */
  @Nullable ClientReply findOutcome(Registration registration) {
    ClientReply outcome = registration.mayHaveOutcome ? readOutcome(registration) : null;
    if (outcome != null) {
      return outcome;
    }
    if (!registration.current) {
      throw new OperationException(
          Status.OUTCOME_UNKNOWN,
          "the request's time is in the future, or from before a time repair");
    }
    long deletedMicros = registration.transaction.getHeader().getOutcomeHorizonMicros();
    long horizonMicros = Math.max(deletedMicros, clock.readMicros() - retentionMicros);
    if (registration.id.timestampMicros < horizonMicros) {
      ClientReply.Builder refusal =
          ClientReply.newBuilder()
              .setStatus(Status.OUTCOME_UNKNOWN)
              .setNeverExecuted(registration.id.timestampMicros >= deletedMicros)
              .setMessage(
                  "the request is older than the retry history: its Unix time is %d, and the history starts at %d"
                      .formatted(
                          registration.id.timestampMicros / 1_000_000, horizonMicros / 1_000_000));
      // Stored, so that the request does not run at a later owner whose clock is behind.
      storeOutcome(registration, refusal.build());
      throw new OperationException(refusal);
    }
    return null;
  }

  /** Appends {@code outcome} to the commit that has just got the mutation's writes. */
  void storeOutcome(Registration registration, ClientReply outcome) {
    OwnedPartition partition = registration.transaction.getPartition();
    CommitLog log = partition.getLog();
    expire(partition);
    PartitionHeader.Builder header = log.getHeader();
    header
        .setFleetTimeMicros(lease.getFleetTimeMicros())
        .setNewestOutcomeMicros(
            Math.max(header.getNewestOutcomeMicros(), registration.id.timestampMicros));
    if (!registration.procedure.getRequest().hasTimeEpoch()) {
      CallerIdTimes.recordTime(header, registration.id.timestampMicros);
    }
    Mutation row =
        Mutation.newBuilder()
            .setTable(Table.OUTCOMES)
            .setKey(registration.id.encodeKey())
            .setValue(outcome.toByteString())
            .build();
    registration.transaction.getReadSet().requireDurable(log.append(row));
  }

  /** Deletes the outcomes of a partition that has had no mutation for the retention. */
  void expireIdle(OwnedPartition partition) {
    PartitionHeader.Builder header = partition.getLog().getHeader();
    // Release 0.1 recorded only the time of the last mutation.
    long newestMicros = Math.max(header.getNewestOutcomeMicros(), header.getFleetTimeMicros());
    long horizon = clock.readMicros() - retentionMicros;
    if (newestMicros != 0
        && header.getOutcomeHorizonMicros() <= newestMicros
        && newestMicros < horizon) {
      scheduleDeletion(partition, horizon);
    }
  }

  private static @Nullable ClientReply readOutcome(Registration registration) {
    // Release 0.1 stored outcomes under the key without a user.
    List<ReadResult> rows =
        registration
            .transaction
            .getStoreReads()
            .readAllRows(
                Stream.of(registration.id.encodeKey(), registration.id.encodeKeyPrefix())
                    .map(key -> Read.newBuilder().setTable(Table.OUTCOMES).setKey(key).build())
                    .toList());
    if (rows.getFirst().getValuesCount() > 0) {
      return Messages.parse(ClientReply.parser(), rows.getFirst().getValues(0));
    }
    return rows.getLast().getValuesCount() == 0
        ? null
        : revealUnattributed(
            decodeFormat1(rows.getLast().getValues(0)), registration.procedure.getRequest());
  }

  /** In format 1 the default values stood for success. */
  private static ClientReply decodeFormat1(ByteString encoded) {
    ClientReply.Builder outcome = Messages.parse(ClientReply.parser(), encoded).toBuilder();
    if (outcome.getStatus() == Status.STATUS_UNSPECIFIED) {
      outcome.setStatus(Status.OK);
    }
    if (outcome.hasContent()
        && outcome.getContent().getResult() == ContentReply.Result.RESULT_UNSPECIFIED) {
      outcome.getContentBuilder().setResult(ContentReply.Result.APPLIED);
    }
    return outcome.build();
  }

  /** Keys and writers' tokens go only to a request that proves to be the original by its token. */
  private static ClientReply revealUnattributed(ClientReply outcome, ClientRequest request) {
    ByteString token = ClientRequests.getWriter(request).getToken();
    if (!outcome.hasContent()
        || outcome.getContent().getContent().getWritersList().stream()
            .anyMatch(writer -> writer.getToken().equals(token))) {
      return outcome;
    }
    throw new OperationException(
        Status.OUTCOME_UNKNOWN, "the outcome was stored by release 0.1, without its user");
  }

  private void expire(OwnedPartition partition) {
    CommitLog log = partition.getLog();
    long previousHorizon = log.getHeader().getOutcomeHorizonMicros();
    long horizon = clock.getLastMicros() - retentionMicros;
    // Range deletions are costly, so they are rare, and spread over the partitions.
    long interval = retentionMicros / 128 * (64 + partition.getIndex() % 64);
    if (horizon - previousHorizon > interval) {
      scheduleDeletion(partition, horizon);
    }
  }

  /**
   * Deletes only after the partition has been available for {@link #deletionDelay}. So the requests
   * that have waited through an outage of any length learn their outcomes first.
   */
  private void scheduleDeletion(OwnedPartition partition, long horizonMicros) {
    if (!lease.isValid() || !expiringPartitions.add(partition)) {
      return;
    }
    CommitLog log = partition.getLog();
    log.awaitDurable(
        log.appendFence(),
        durable ->
            loop.schedule(
                deletionDelay,
                () -> {
                  expiringPartitions.remove(partition);
                  if (durable && partition.isServing()) {
                    deleteBefore(log, horizonMicros);
                  }
                }));
  }

  private static void deleteBefore(CommitLog log, long horizonMicros) {
    log.getHeader().setOutcomeHorizonMicros(horizonMicros);
    log.append(
        Mutation.newBuilder()
            .setTable(Table.OUTCOMES)
            .setKey(RecordKeys.encodeOutcomeKey(0, 0, 0))
            .setEndKey(RecordKeys.encodeOutcomeKey(horizonMicros, 0, 0))
            .build());
  }
}
