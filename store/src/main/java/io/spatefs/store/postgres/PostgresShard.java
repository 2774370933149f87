package io.spatefs.store.postgres;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.ConfirmedCommits;
import io.spatefs.protocol.wire.StoreOperation;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the operations of one shard on its PostgreSQL server. */
final class PostgresShard implements AutoCloseable {
  static final int MAX_POOLED_CONNECTIONS = 3;

  private static final int MAX_BATCH_COST = 1024;

  /** Smaller, because a client without a backlog still waits for the current batch and its own. */
  private static final int MAX_READ_BATCH_COST = 256;

  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresShard.class);

  private interface SqlTask {
    void run(Connection connection) throws SQLException;
  }

  private final ShardSchema schema;
  private final ShardCuts cuts;
  private final BatchWorker writer;
  private final BatchWorker reader;
  private final BatchWorker cutWorker;
  private volatile String failure = "";
  private volatile String writeRefusal = "";
  private volatile boolean waitingForStandby;
  private long probeNanos = System.nanoTime();

  PostgresShard(ShardSchema schema, EventLoop loop) {
    this.schema = schema;
    cuts = new ShardCuts(schema);
    writer =
        new BatchWorker(
            "postgres-write-" + schema.shard(), loop, MAX_BATCH_COST, this::executeWrites);
    reader =
        new BatchWorker(
            "postgres-read-" + schema.shard(),
            loop,
            MAX_READ_BATCH_COST,
            calls -> runTask(connection -> ReadBatch.executeReads(connection, schema, calls)));
    cutWorker =
        new BatchWorker(
            "postgres-cut-" + schema.shard(), loop, MAX_BATCH_COST, this::executeCutCalls);
  }

  void submitCall(Call call) {
    StoreOperation operation = call.operation;
    if (operation.hasRead() || operation.hasReadState()) {
      (operation.getCutIndex() == 0 ? reader : cutWorker).submitCall(call);
    } else {
      (operation.hasCutStep() || operation.hasConditionalWrite() ? cutWorker : writer)
          .submitCall(call);
    }
  }

  ConfirmedCommits getConfirmedCommits() {
    return schema.server().getCommitCountFile(schema.shard()).toMessage();
  }

  /** Returns why the last statement failed, or the empty string. */
  String getFailure() {
    return failure;
  }

  /** Returns why the server may not be written, or the empty string. */
  String getWriteRefusal() {
    return writeRefusal.isEmpty() && waitingForStandby
        ? "commits wait: no synchronous standby of PostgreSQL is connected"
        : writeRefusal;
  }

  /** Finds failures and refusals, and clears them once their causes are gone. Blocks. */
  void probeServer() {
    if (!failure.isEmpty()
        || !writeRefusal.isEmpty()
        || System.nanoTime() - probeNanos >= PROBE_INTERVAL_NANOS) {
      probeNanos = System.nanoTime();
      runTask(
          connection -> {
            cuts.expireCuts(connection);
            waitingForStandby =
                schema.server().getDurabilityCheck().probeServer(connection, schema);
            writeRefusal = "";
          });
    }
  }

  private void executeWrites(List<Call> calls) {
    if (writeRefusal.isEmpty()) {
      runTask(connection -> WriteBatch.executeWrites(connection, schema, calls));
    }
  }

  private void executeCutCalls(List<Call> calls) {
    Map<Long, List<Call>> readsByCut = new HashMap<>();
    for (Call call : calls) {
      if (call.operation.hasCutStep()) {
        // The client has sent a delayed hold again, and each would take two connections.
        if (call.operation.getCutStep() == StoreOperation.CutStep.HOLD
            && System.nanoTime() - call.submitNanos > ShardCuts.HOLD_TIMEOUT.toNanos()) {
          continue;
        }
        runTask(connection -> call.result = cuts.executeStep(connection, call.operation));
      } else if (call.operation.hasConditionalWrite()) {
        runTask(
            connection ->
                call.result = ConditionalWrites.executeWrite(connection, schema, call.operation));
      } else {
        readsByCut.computeIfAbsent(call.operation.getCutIndex(), _ -> new ArrayList<>()).add(call);
      }
    }
    readsByCut.forEach(
        (cutIndex, reads) -> runTask(connection -> cuts.executeReads(connection, cutIndex, reads)));
  }

  private void runTask(SqlTask task) {
    try (Connection connection = schema.server().borrowConnection()) {
      try {
        task.run(connection);
      } catch (DurabilityCheck.NotDurableException e) {
        recordRefusal("commits are refused: " + e.getMessage());
        // Reads continue on the pool's connections, unless another server has become the primary.
        schema.server().getDurabilityCheck().requireCurrentPrimary(connection);
      }
      failure = "";
    } catch (SQLException | RuntimeException e) {
      if (!e.toString().equals(failure)) {
        LOGGER.warn("Shard {}: {}", schema.shard(), e.toString());
      }
      failure = e.toString();
      schema.server().evictConnections();
    }
  }

  private void recordRefusal(String refusal) {
    if (!refusal.equals(writeRefusal)) {
      LOGGER.error("Shard {}: {}", schema.shard(), refusal);
    }
    writeRefusal = refusal;
  }

  @Override
  public void close() {
    List.of(writer, reader, cutWorker).forEach(BatchWorker::close);
  }
}
