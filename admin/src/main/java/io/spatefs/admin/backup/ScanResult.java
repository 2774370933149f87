package io.spatefs.admin.backup;

import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.wire.ProblemGroup;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/**
 * What a pass over the files of a generation found.
 *
 * @param sizeOnlyCount files that had a size but no contents in the cluster, so nothing to copy
 */
record ScanResult(List<ProblemGroup> problems, long sizeOnlyCount) {
  static final ScanResult EMPTY = new ScanResult(List.of(), 0);

  /** Returns the exit status. The number of unreadable files follows {@code failurePrefix}. */
  int printVerdict(PrintWriter output, String success, String failurePrefix) {
    if (sizeOnlyCount > 0) {
      output.printf(
          Locale.ROOT, "%,d files had a size but no contents in the cluster%n", sizeOnlyCount);
    }
    Problems.formatGroups(problems).forEach(output::println);
    output.println(
        problems.isEmpty()
            ? success
            : failurePrefix + " " + Problems.countProblems(problems) + " files");
    return problems.isEmpty() ? 0 : 1;
  }
}
