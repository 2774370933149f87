package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One task of a pipeline worker. It makes a task directory, produces files in it while it reads
 * inputs, publishes its output directory, creates a marker and deletes the task directory.
 */
final class PipelineTask {
  /** What the tasks of a run share. */
  record Context(
      List<TaskAction> body,
      ReadSource inputs,
      SharedDirectories work,
      SharedDirectories results) {}

  private enum Phase {
    MAKE_TASK,
    MAKE_SCRATCH,
    MAKE_OUTPUT,
    BODY,
    PUBLISH,
    CREATE_MARKER,
    VERIFY,
    CLEAN_UP
  }

  /** Between the shared directory and a task's own two levels, for a depth of 6 to 10. */
  private static final List<String> STAGES =
      List.of("", "align/", "sort/lane-1/", "call/chr7/shard-3/", "merge/chr7/shard-3/chunk-2/");

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final Context context;
  private final RandomGenerator random;
  private final List<TaskAction> remainingActions;
  private final SpatePath directory;
  private final SpatePath publishedPath;
  private final OwnedDirectory scratch;
  private final OwnedDirectory output;
  private final Marker marker;
  private int phaseIndex;

  /** Creates a task that runs a random {@code actionCount} of the body's actions. */
  PipelineTask(Context context, String name, int actionCount, RandomGenerator random) {
    this.context = context;
    this.random = random;
    remainingActions = new ArrayList<>(context.body);
    Collections.shuffle(remainingActions, random);
    remainingActions.subList(actionCount, remainingActions.size()).clear();
    directory =
        context
            .work
            .drawPath(random)
            .resolve(STAGES.get(random.nextInt(STAGES.size())) + name + "/attempt-1");
    scratch = new OwnedDirectory(directory.resolve("tmp"));
    output = new OwnedDirectory(directory.resolve("out"));
    SpatePath resultDirectory = context.results.drawPath(random);
    publishedPath = resultDirectory.resolve(name);
    marker = new Marker(resultDirectory.resolve(name + ".done"));
  }

  Marker getMarker() {
    return marker;
  }

  boolean isFinished() {
    return phaseIndex == PHASES.size();
  }

  Step createNextStep(Supplier<Step> pollMarker) {
    Step step =
        switch (PHASES.get(phaseIndex)) {
          case MAKE_TASK -> Step.expectSuccess(Operation.of(OperationKind.MKDIRS, directory));
          case MAKE_SCRATCH -> scratch.makeDirectory();
          case MAKE_OUTPUT -> output.makeDirectory();
          case BODY -> createBodyStep(pollMarker);
          case PUBLISH -> output.renameDirectory(publishedPath);
          case CREATE_MARKER -> marker.createFile();
          case VERIFY -> output.statFile(random);
          case CLEAN_UP -> Step.expectSuccess(Operation.ofRecursiveDelete(directory.getParent()));
        };
    if (PHASES.get(phaseIndex) != Phase.BODY || remainingActions.isEmpty()) {
      phaseIndex++;
    }
    return step;
  }

  private Step createBodyStep(Supplier<Step> pollMarker) {
    TaskAction action = remainingActions.removeLast();
    if (action.needsFile() && scratch.isEmpty()) {
      // Swapping with a later create keeps the mix exact.
      int createIndex = remainingActions.lastIndexOf(TaskAction.CREATE);
      if (createIndex >= 0) {
        remainingActions.set(createIndex, action);
      }
      action = TaskAction.CREATE;
    }
    return switch (action) {
      case STAT_INPUT -> context.inputs.statFile(random);
      case LIST_INPUT -> context.inputs.listDirectory(random);
      case POLL_MARKER -> pollMarker.get();
      case STAT_OWN -> drawOwnDirectory().statFile(random);
      case LIST_OWN -> drawOwnDirectory().listFiles();
      case CREATE -> scratch.createFile();
      case RENAME_IN_DIRECTORY -> scratch.renameFile(scratch, random);
      case RENAME_ACROSS_DIRECTORIES -> scratch.renameFile(output, random);
      case SETATTR -> scratch.changeFileMode(random);
      case DELETE -> scratch.deleteFile(random);
    };
  }

  private OwnedDirectory drawOwnDirectory() {
    return random.nextInt(4) == 0 ? output : scratch;
  }
}
