package io.spatefs.bench.workload;

import io.spatefs.protocol.wire.EntryType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws a task's length, mix, depths, name lengths and use of shared directories from a seed. */
final class RandomScript {
  private final TaskScriptBuilder script = new TaskScriptBuilder();
  private final RandomGenerator random;
  private final int maxNameLength;
  private final int maxDepth;

  /** The probability that a new entry is directly in a directory that all tasks write. */
  private final double sharedProbability;

  private final List<String> sharedDirectories = new ArrayList<>();
  private int nameCount;

  private RandomScript(long seed) {
    random = new SplittableRandom(seed);
    maxNameLength = random.nextInt(4, 100);
    maxDepth = random.nextInt(1, 13);
    sharedProbability = Math.pow(random.nextDouble(), 2);
  }

  static TaskScript createScript(long seed) {
    return new RandomScript(seed).drawScript();
  }

  /** Returns 1, 10, 100 or 1,000. */
  static int drawJobCount(long seed) {
    return (int) Math.pow(10, new SplittableRandom(seed).split().nextInt(4));
  }

  private TaskScript drawScript() {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      sharedDirectories.add(drawRelativePath(random.nextInt(1, 5)));
      script.addSharedEntry(sharedDirectories.getLast(), EntryType.DIRECTORY);
    }
    List<Runnable> actions =
        List.of(
            script::statInput,
            script::listInputs,
            () -> script.statPaths(drawEntry(EntryType.FILE)),
            () -> script.statPaths(drawNewPath()),
            () -> script.statPaths(drawElement(sharedDirectories)),
            () -> script.listDirectory(drawEntry(EntryType.DIRECTORY)),
            () -> script.createFile(drawNewPath()),
            () -> script.makeDirectory(drawNewPath()),
            this::makeTree,
            () -> script.updateFile(drawEntry(EntryType.FILE)),
            () -> script.renameEntry(drawEntry(EntryType.FILE), drawNewPath()),
            () -> script.renameEntry(drawEntry(EntryType.DIRECTORY), drawSharedPath()),
            () -> script.deleteEntry(drawEntry(EntryType.FILE)),
            () -> script.deleteEntry(drawEntry(EntryType.DIRECTORY)));
    // Zipf weights in a random order let a few actions dominate, and other ones for each seed.
    List<Runnable> rankedActions = new ArrayList<>(actions);
    Collections.shuffle(rankedActions, random);
    ZipfDistribution ranks = new ZipfDistribution(actions.size(), random.nextDouble(0.5, 2));
    script.statInput();
    for (int count = random.nextInt(10, 150); count > 0; count--) {
      rankedActions.get(ranks.drawIndex(random)).run();
    }
    return script.build();
  }

  private void makeTree() {
    script.makeDirectories(
        drawSharedPath() + "/" + drawRelativePath(random.nextInt(1, maxDepth + 1)));
  }

  /** Returns one of the task's entries of {@code type}, after creating one if there is none. */
  private String drawEntry(EntryType type) {
    if (script.findPrivateEntries(type).isEmpty()) {
      if (type == EntryType.FILE) {
        script.createFile(drawNewPath());
      } else {
        makeTree();
      }
    }
    return drawElement(script.findPrivateEntries(type));
  }

  private String drawNewPath() {
    return random.nextDouble() < sharedProbability
        ? drawSharedPath()
        : drawEntry(EntryType.DIRECTORY) + "/" + drawName();
  }

  private String drawSharedPath() {
    return drawElement(sharedDirectories) + "/" + TaskScript.TASK_NAME + "-" + drawName();
  }

  private String drawRelativePath(int depth) {
    return depth == 1 ? drawName() : drawName() + "/" + drawRelativePath(depth - 1);
  }

  private String drawName() {
    return "n".repeat(random.nextInt(1, maxNameLength)) + nameCount++;
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
