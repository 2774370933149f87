package io.spatefs.bench.workload;

import io.spatefs.bench.load.Shard;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A shape of traffic. */
public interface Workload {
  /** Returns the directory that holds all entries of the workload. */
  SpatePath getRoot();

  /** Returns the operations that build the shared namespace, for one generator of a run. */
  Stream<Operation> createSetup(Shard shard);

  /**
   * Creates the workers of one thread. Their {@code workerIds} are unique in the run, whose load
   * has {@code workerCount} workers.
   */
  List<Worker> createWorkers(int[] workerIds, int workerCount, RandomGenerator random);

  /** Returns what a report states about the workload. */
  Map<String, Object> getConditions();
}
