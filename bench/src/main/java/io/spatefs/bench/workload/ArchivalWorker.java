package io.spatefs.bench.workload;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Scans the inputs and reads in the {@link RetiredTree}s. A few workers also retire a tree. */
final class ArchivalWorker implements Worker {
  static final int TREE_COUNT = 4;
  static final double INPUT_FRACTION = 0.9;

  private static final double LIST_FRACTION = 0.1;

  /** Exceeds the default warm-up, so that the first rename and delete are measured. */
  private static final Duration FIRST_DELAY = Duration.ofSeconds(10);

  private static final Duration TREE_INTERVAL = Duration.ofSeconds(5);

  private final ReadSource reads;
  private final List<RetiredTree> trees;
  private final List<RetiredTree.View> views;
  private final RandomGenerator random;
  private final Stopwatch stopwatch;
  private final Queue<Integer> ownedTreeIndexes = new ArrayDeque<>();
  private final Queue<Step> retirementSteps = new ArrayDeque<>();

  ArchivalWorker(
      ReadSource reads,
      List<RetiredTree> trees,
      int workerId,
      int workerCount,
      Ticker ticker,
      RandomGenerator random) {
    this.reads = reads;
    this.trees = trees;
    this.random = random;
    views = trees.stream().map(tree -> tree.new View()).toList();
    stopwatch = Stopwatch.createUnstarted(ticker);
    // Workers become active in order of id, so in a burst the trees are retired at rising loads.
    IntStream.range(0, trees.size())
        .filter(index -> (long) index * workerCount / trees.size() == workerId)
        .forEach(ownedTreeIndexes::add);
  }

  @Override
  public Step createNextStep() {
    if (!stopwatch.isRunning()) {
      stopwatch.start();
    }
    Integer treeIndex = ownedTreeIndexes.peek();
    if (treeIndex != null
        && stopwatch.elapsed().compareTo(FIRST_DELAY.plus(TREE_INTERVAL.multipliedBy(treeIndex)))
            >= 0) {
      retirementSteps.addAll(trees.get(ownedTreeIndexes.remove()).createRetirement(random));
    }
    if (!retirementSteps.isEmpty()) {
      return retirementSteps.remove();
    }
    double draw = random.nextDouble();
    if (draw >= INPUT_FRACTION) {
      return views.get(random.nextInt(views.size())).statFile(random);
    }
    return draw < LIST_FRACTION ? reads.listDirectory(random) : reads.statFile(random);
  }

  @Override
  public void reset() {
    retirementSteps.clear();
  }
}
