package io.spatefs.admin.content;

import io.spatefs.admin.task.Problems;
import picocli.CommandLine.Option;

/** The picocli mixin for {@code --max-examples}. */
public final class ExampleOption {
  @Option(
      names = "--max-examples",
      paramLabel = "N",
      description = "How many unreadable files of each kind to name. Default: ${DEFAULT-VALUE}.")
  private int maxExamples = Problems.DEFAULT_MAX_EXAMPLES;

  public int getMaxExamples() {
    return maxExamples;
  }
}
