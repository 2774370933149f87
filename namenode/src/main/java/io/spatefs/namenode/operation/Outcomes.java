package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Mutation;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Table;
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

  private record RequestId(int partition, long timestampMicros, long sessionId, long sequence) {
    ByteString encodeKey() {
      return RecordKeys.encodeOutcomeKey(timestampMicros, sessionId, sequence);
    }
  }

  /** The state of a registered task. While it is registered, no other task decides its id. */
  static final class Lookup {
    private final RequestId id;

    /** Any earlier outcome is in this commit or an earlier one. */
    private final long sequence;

    private boolean sent;
    private @Nullable ReadResult result;

    private Lookup(RequestId id, long sequence) {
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
    if (result == null) {
      task.awaitDurable(log, lookup.sequence);
      sendLookup(task, lookup, log);
      throw new Suspension();
    }
    if (result.getFenced()) {
      throw new OperationException(Status.UNAVAILABLE, "the partition changed owner");
    }
    if (result.getValuesCount() > 0) {
      return Messages.parse(ClientReply.parser(), result.getValues(0)).toBuilder();
    }
    if (lookup.id.timestampMicros < log.getHeader().getOutcomeHorizonMicros()) {
      throw new OperationException(
          Status.OUTCOME_UNKNOWN, "the request is older than the retry history");
    }
    return null;
  }

  /** Appends the outcome of {@code task} to the commit that has its writes. */
  void store(MutationTask task, ClientReply outcome) {
    CommitLog log = task.getPartition().getLog();
    expire(log, task.partitionIndex);
    log.getHeader().setFleetTimeMicros(instance.lease.getFleetTimeMicros());
    ByteString key = Objects.requireNonNull(task.outcomeLookup).id.encodeKey();
    task.requireDurable(
        log.append(
            Mutation.newBuilder()
                .setTable(Table.OUTCOMES)
                .setKey(key)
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
    if (timestampMicros > instance.clock.getLastMicros() + retentionMicros
        && timestampMicros > instance.clock.readMicros() + retentionMicros) {
      throw new OperationException(Status.UNAVAILABLE, "timestamp_micros is in the future");
    }
    PartitionHeader.Builder header = log.getHeader();
    if (request.getAttempt() != 1) {
      header.setRetryWatermarkMicros(Math.max(header.getRetryWatermarkMicros(), timestampMicros));
    }
    RequestId id =
        new RequestId(
            task.partitionIndex, timestampMicros, request.getSessionId(), request.getSequence());
    MutationTask running = undecided.putIfAbsent(id, task);
    if (running != null) {
      if (request.getAttempt() > running.request.getAttempt()) {
        passAttempt(task, running);
      }
      throw new OperationException(Status.UNAVAILABLE, "superseded by a later attempt");
    }
    Lookup lookup = new Lookup(id, log.getLastSequence());
    if (timestampMicros > header.getRetryWatermarkMicros()) {
      lookup.result = ReadResult.getDefaultInstance();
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
  }

  private void sendLookup(MutationTask task, Lookup lookup, CommitLog log) {
    if (!lookup.sent) {
      task.driver.reader.getLoader().requireStoreCapacity();
      task.driver
          .reader
          .getLoader()
          .readStore(
              task.getPartition(),
              log.createRead(lookup.id.encodeKey()).setTable(Table.OUTCOMES),
              true,
              result -> {
                lookup.result = result;
                task.driver.enqueue(task);
              });
      lookup.sent = true;
    }
  }

  private void expire(CommitLog log, int partition) {
    long previousHorizon = log.getHeader().getOutcomeHorizonMicros();
    long horizon = instance.clock.getLastMicros() - retentionMicros;
    // Range deletions are costly, so they are rare, and spread over the partitions.
    long interval = retentionMicros / 128 * (64 + partition % 64);
    if (horizon - previousHorizon > interval) {
      log.getHeader().setOutcomeHorizonMicros(horizon);
      if (previousHorizon != 0) {
        log.append(
            Mutation.newBuilder()
                .setTable(Table.OUTCOMES)
                .setKey(RecordKeys.encodeOutcomeKey(0, 0, 0))
                .setEndKey(RecordKeys.encodeOutcomeKey(horizon, 0, 0)));
      }
    }
  }
}
