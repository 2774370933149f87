package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes retries take effect exactly once (E1 to E3).
 *
 * <p>An attempt is delivered at most once. So a first attempt can have a stored outcome only if a
 * retry overtook it, and it skips the store lookup if it is newer than every retry that its
 * partition has seen. No outcome needs to be cached.
 */
final class Outcomes {
  private final Instance instance;
  private final long retentionMicros;
  private final Map<RequestId, MutationTask> undecided = new HashMap<>();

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

  /** The state of a registered task. While it is registered, no other task decides its id. */
  static final class Lookup {
    private final RequestId id;

    /** Any earlier outcome is in this commit or an earlier one. */
    private final long sequence;

    /**
     * If false, the id's timestamp is not of the present fleet time, and the task never runs (T2).
     */
    private final boolean current;

    private boolean sent;
    private @Nullable ReadResult result;

    /** The lookup of the key without a user, under which release 0.1 stored outcomes. */
    private @Nullable ReadResult unattributedResult;

    private Lookup(RequestId id, long sequence, boolean current) {
      this.current = current;
      this.id = id;
      this.sequence = sequence;
    }
  }

  Outcomes(Instance instance) {
    this.instance = instance;
    this.retentionMicros = instance.options.outcomeRetention().toNanos() / 1000;
  }

  /** Returns the reply to {@code task} if it must not execute, and otherwise null. May suspend. */
  ClientReply.@Nullable Builder find(MutationTask task) {
    CommitLog log = task.getPartition().getLog();
    Lookup lookup = task.outcomeLookup != null ? task.outcomeLookup : register(task, log);
    ReadResult result = lookup.result;
    ReadResult unattributed = lookup.unattributedResult;
    if (result == null || unattributed == null) {
      task.awaitDurable(log, lookup.sequence);
      sendLookup(task, lookup, log);
      throw new Suspension();
    }
    if (result.getFenced() || unattributed.getFenced()) {
      throw new OperationException(Status.UNAVAILABLE, "the partition changed owner");
    }
    if (result.getValuesCount() > 0) {
      return Messages.parse(ClientReply.parser(), result.getValues(0)).toBuilder();
    }
    if (unattributed.getValuesCount() > 0) {
      return revealUnattributed(
          Messages.parse(ClientReply.parser(), unattributed.getValues(0)), task.request);
    }
    if (!lookup.current) {
      throw new OperationException(
          Status.OUTCOME_UNKNOWN,
          "the request's time is in the future, or from before a time repair");
    }
    long horizonMicros = log.getHeader().getOutcomeHorizonMicros();
    if (lookup.id.timestampMicros < horizonMicros) {
      throw new OperationException(
          Status.OUTCOME_UNKNOWN,
          "the request is older than the retry history: its Unix time is %d, and the history starts at %d"
              .formatted(lookup.id.timestampMicros / 1_000_000, horizonMicros / 1_000_000));
    }
    return null;
  }

  /** Keys and writers' tokens go only to a request that proves to be the original by its token. */
  private static ClientReply.Builder revealUnattributed(
      ClientReply outcome, ClientRequest request) {
    ByteString token = request.getContent().getWriter().getToken();
    if (!outcome.hasContent()
        || outcome.getContent().getContent().getWritersList().stream()
            .anyMatch(writer -> writer.getToken().equals(token))) {
      return outcome.toBuilder();
    }
    throw new OperationException(
        Status.OUTCOME_UNKNOWN, "the outcome was stored by release 0.1, without its user");
  }

  /** Appends the outcome of {@code task} to the commit that has its writes. */
  void store(MutationTask task, ClientReply outcome) {
    CommitLog log = task.getPartition().getLog();
    expire(log, task.partitionIndex);
    log.getHeader().setFleetTimeMicros(instance.lease.getFleetTimeMicros());
    RequestId id = Objects.requireNonNull(task.outcomeLookup).id;
    log.getHeader()
        .setNewestOutcomeMicros(
            Math.max(log.getHeader().getNewestOutcomeMicros(), id.timestampMicros));
    task.requireDurable(
        log.append(
            Mutation.newBuilder()
                .setTable(Table.OUTCOMES)
                .setKey(id.encodeKey())
                .setValue(outcome.toByteString())));
  }

  void unregister(MutationTask task) {
    if (task.outcomeLookup != null) {
      undecided.remove(task.outcomeLookup.id);
      task.outcomeLookup = null;
    }
  }

  private Lookup register(MutationTask task, CommitLog log) {
    ClientRequest request = task.request;
    long timestampMicros = request.getTimestampMicros();
    PartitionHeader.Builder header = log.getHeader();
    boolean current =
        (!request.hasTimeEpoch() || request.getTimeEpoch() >= header.getTimeEpoch())
            && (timestampMicros <= instance.clock.getLastMicros() + retentionMicros
                || timestampMicros <= instance.clock.readMicros() + retentionMicros);
    if (request.getAttempt() != 1 && current) {
      header.setRetryWatermarkMicros(Math.max(header.getRetryWatermarkMicros(), timestampMicros));
    }
    RequestId id =
        new RequestId(
            task.partitionIndex,
            timestampMicros,
            request.getSessionId(),
            request.getSequence(),
            task.principal.user());
    MutationTask running = undecided.putIfAbsent(id, task);
    if (running != null) {
      if (request.getAttempt() > running.request.getAttempt()) {
        passAttempt(task, running);
      }
      throw new OperationException(Status.UNAVAILABLE, "superseded by a later attempt");
    }
    Lookup lookup = new Lookup(id, log.getLastSequence(), current);
    if (timestampMicros > header.getRetryWatermarkMicros() && current) {
      lookup.result = ReadResult.getDefaultInstance();
      lookup.unattributedResult = lookup.result;
    }
    task.outcomeLookup = lookup;
    return lookup;
  }

  /** Lets {@code running}, which keeps its progress, answer the attempt of {@code retry}. */
  private static void passAttempt(MutationTask retry, MutationTask running) {
    Consumer<ClientReply.Builder> superseded = running.responder;
    running.responder = retry.responder;
    running.request = running.request.toBuilder().setAttempt(retry.request.getAttempt()).build();
    retry.responder = superseded;
    running.recordProgress();
  }

  private void sendLookup(MutationTask task, Lookup lookup, CommitLog log) {
    if (!lookup.sent) {
      task.driver.reader.getLoader().requireStoreCapacity();
      readOutcome(task, log, lookup.id.encodeKey(), result -> lookup.result = result);
      readOutcome(
          task, log, lookup.id.encodeKeyPrefix(), result -> lookup.unattributedResult = result);
      lookup.sent = true;
    }
  }

  private static void readOutcome(
      MutationTask task, CommitLog log, ByteString key, Consumer<ReadResult> callback) {
    task.driver
        .reader
        .getLoader()
        .readStore(
            task.getPartition(),
            log.createRead(key).setTable(Table.OUTCOMES),
            true,
            result -> {
              callback.accept(result);
              task.driver.enqueue(task);
            });
  }

  /** Returns how often {@link #expireIdle} has to be called. */
  Duration getSweepInterval() {
    return instance.options.outcomeRetention().dividedBy(16);
  }

  /** Deletes the outcomes of a partition that has had no mutation for the retention. */
  void expireIdle(OwnedPartition partition) {
    PartitionHeader.Builder header = partition.getLog().getHeader();
    // Release 0.1 recorded only the time of the last mutation.
    long newestMicros = Math.max(header.getNewestOutcomeMicros(), header.getFleetTimeMicros());
    long horizon = instance.clock.readMicros() - retentionMicros;
    if (newestMicros != 0
        && header.getOutcomeHorizonMicros() <= newestMicros
        && newestMicros < horizon) {
      deleteBefore(partition.getLog(), horizon);
    }
  }

  private void expire(CommitLog log, int partition) {
    long previousHorizon = log.getHeader().getOutcomeHorizonMicros();
    long horizon = instance.clock.getLastMicros() - retentionMicros;
    // Range deletions are costly, so they are rare, and spread over the partitions.
    long interval = retentionMicros / 128 * (64 + partition % 64);
    if (previousHorizon == 0) {
      log.getHeader().setOutcomeHorizonMicros(horizon);
    } else if (horizon - previousHorizon > interval) {
      deleteBefore(log, horizon);
    }
  }

  private static void deleteBefore(CommitLog log, long horizonMicros) {
    log.getHeader().setOutcomeHorizonMicros(horizonMicros);
    log.append(
        Mutation.newBuilder()
            .setTable(Table.OUTCOMES)
            .setKey(RecordKeys.encodeOutcomeKey(0, 0, 0))
            .setEndKey(RecordKeys.encodeOutcomeKey(horizonMicros, 0, 0)));
  }
}
