package io.spatefs.bench.workload;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a {@link TaskScript} repeatedly, each time as a new task. */
final class ScriptWorker implements Worker {
  private final TaskScript script;
  private final Supplier<TaskScript.Task> newTasks;
  private TaskScript.Task task;
  private int nextIndex;
  private int endIndex;

  ScriptWorker(TaskScript script, Supplier<TaskScript.Task> newTasks, RandomGenerator random) {
    this.script = script;
    this.newTasks = newTasks;
    task = newTasks.get();
    // A first task of random length keeps workers that start together out of lockstep.
    endIndex = 1 + random.nextInt(script.instructions().size());
  }

  @Override
  public Step createNextStep() {
    if (nextIndex == endIndex) {
      reset();
    }
    return script.instructions().get(nextIndex++).apply(task);
  }

  @Override
  public void reset() {
    task = newTasks.get();
    nextIndex = 0;
    endIndex = script.instructions().size();
  }
}
