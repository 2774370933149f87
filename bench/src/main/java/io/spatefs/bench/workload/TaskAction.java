package io.spatefs.bench.workload;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The operations in the body of a pipeline task, which run in random order. With its 3 opening
 * mkdirs and its closing rename, create, stat and delete, a task has 35 writes, and 65 reads in
 * {@code pipeline} or 21 in {@code write-heavy}.
 */
enum TaskAction {
  STAT_INPUT(29, 9),
  LIST_INPUT(8, 2),
  POLL_MARKER(10, 4),
  STAT_OWN(10, 3),
  LIST_OWN(7, 2),
  CREATE(19, 19),
  RENAME_IN_DIRECTORY(4, 4),
  RENAME_ACROSS_DIRECTORIES(3, 3),
  SETATTR(2, 2),
  DELETE(1, 1);

  static final int FIXED_OPERATION_COUNT = 7;

  private final int pipelineCount;
  private final int writeHeavyCount;

  TaskAction(int pipelineCount, int writeHeavyCount) {
    this.pipelineCount = pipelineCount;
    this.writeHeavyCount = writeHeavyCount;
  }

  /** Returns each action as often as one task has it. */
  static List<TaskAction> listBody(boolean writeHeavy) {
    return Arrays.stream(values())
        .flatMap(
            action ->
                Collections.nCopies(
                    writeHeavy ? action.writeHeavyCount : action.pipelineCount, action)
                    .stream())
        .toList();
  }

  /** Returns the fraction of a task's operations that read shared inputs. */
  static double computeInputFraction(boolean writeHeavy) {
    List<TaskAction> body = listBody(writeHeavy);
    return (double)
            (Collections.frequency(body, STAT_INPUT) + Collections.frequency(body, LIST_INPUT))
        / (body.size() + FIXED_OPERATION_COUNT);
  }

  boolean needsFile() {
    return compareTo(CREATE) > 0;
  }
}
