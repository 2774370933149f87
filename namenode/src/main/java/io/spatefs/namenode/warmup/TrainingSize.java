package io.spatefs.namenode.warmup;

/** How much a training runs. journal/spare-pool.md has the CPU time of each. */
public enum TrainingSize {
  /** Collects the method profiles, so its mix of operations is that of a pipeline. */
  FULL(1_500, 100, 16, 2_048),

  /** With the profiles of an AOT cache, each method only has to be called a few dozen times. */
  PROFILED(120, 40, 2, 256);

  private final int taskCount;
  private final int tasksPerFault;
  private final int inputsPerTask;
  private final int partitionCount;

  TrainingSize(int taskCount, int tasksPerFault, int inputsPerTask, int partitionCount) {
    this.taskCount = taskCount;
    this.tasksPerFault = tasksPerFault;
    this.inputsPerTask = inputsPerTask;
    this.partitionCount = partitionCount;
  }

  public int getTaskCount() {
    return taskCount;
  }

  public int getTasksPerFault() {
    return tasksPerFault;
  }

  /** Returns how many input directories a task reads. */
  public int getInputsPerTask() {
    return inputsPerTask;
  }

  int getPartitionCount() {
    return partitionCount;
  }
}
