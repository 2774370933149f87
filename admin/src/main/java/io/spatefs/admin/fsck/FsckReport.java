package io.spatefs.admin.fsck;

import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.ProblemGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The result of a check.
 *
 * @param directoryCount directories that are reachable from the root, which is one of them
 * @param fileCount reachable files and symbolic links
 * @param garbageCount deleted entries that await reclamation
 * @param unpublishedCount entries of unfinished bulk imports
 * @param unreachableCount entries below a missing directory or a cycle
 * @param openIntents renames in progress, which are a problem only if they persist
 */
public record FsckReport(
    long directoryCount,
    long fileCount,
    long garbageCount,
    long unpublishedCount,
    long unreachableCount,
    List<OpenIntent> openIntents,
    List<ProblemGroup> problems) {

  /** An intent, and the partition that stores it. */
  public record OpenIntent(int partition, Intent intent) {}

  public boolean isClean() {
    return problems.isEmpty();
  }

  public long getProblemCount() {
    return problems.stream().mapToLong(ProblemGroup::getCount).sum();
  }

  FsckReport withProblems(List<ProblemGroup> added) {
    return new FsckReport(
        directoryCount,
        fileCount,
        garbageCount,
        unpublishedCount,
        unreachableCount,
        openIntents,
        Stream.concat(problems.stream(), added.stream()).toList());
  }

  /** Returns the text that {@code spate fsck} prints. Its last line is the verdict. */
  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    lines.add(formatCount("directories", directoryCount));
    lines.add(formatCount("files and links", fileCount));
    lines.add(formatCount("awaiting reclamation", garbageCount));
    lines.add(formatCount("in unfinished imports", unpublishedCount));
    lines.add(formatCount("unreachable", unreachableCount));
    lines.add(formatCount("renames in progress", openIntents.size()));
    for (ProblemGroup group : problems) {
      lines.add(formatCount(group.getKind().name(), group.getCount()));
      group.getExamplesList().forEach(example -> lines.add("  " + example));
    }
    lines.add(isClean() ? "fsck: clean" : "fsck: problems found: " + getProblemCount());
    return String.join("\n", lines);
  }

  private static String formatCount(String label, long count) {
    return String.format(Locale.ROOT, "%-22s%,15d", label, count);
  }
}
