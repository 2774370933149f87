package io.spatefs.bench.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.setup.SetupExecutor;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/** Synchronizes the generators of a workload after its setup, through a marker directory each. */
record SetupBarrier(List<ClientLoop> loops, SpatePath root, Shard shard) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Creates this shard's marker, and throws unless all markers exist by {@code deadline}. */
  void awaitShards(Instant deadline) {
    SetupExecutor executor = new SetupExecutor(loops);
    executor.submit(Operation.of(OperationKind.MKDIRS, getMarker(shard.index())), (_, _, _) -> {});
    Set<Integer> missingIndexes =
        new ConcurrentSkipListSet<>(IntStream.range(0, shard.count()).boxed().toList());
    while (true) {
      for (Integer index : missingIndexes) {
        executor.submit(
            Operation.of(OperationKind.STAT, getMarker(index)),
            (result, _, _) -> {
              if (result.status() == Status.OK) {
                missingIndexes.remove(index);
              }
            });
      }
      executor.awaitCompletion();
      if (missingIndexes.isEmpty()) {
        return;
      }
      checkState(
          Instant.now().isBefore(deadline),
          "shards %s of %s did not finish their setup below %s by %s",
          missingIndexes,
          shard.count(),
          root,
          deadline);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private SpatePath getMarker(int index) {
    return root.resolve(".setup-" + index + "-of-" + shard.count());
  }
}
