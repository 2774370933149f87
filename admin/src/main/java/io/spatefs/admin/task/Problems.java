package io.spatefs.admin.task;

import io.spatefs.protocol.wire.ProblemGroup;
import io.spatefs.protocol.wire.ProblemKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts problems by kind, and keeps the first descriptions of each. Thread-safe. */
public final class Problems {
  public static final int DEFAULT_MAX_EXAMPLES = 10;

  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final Map<ProblemKind, ProblemGroup.Builder> groups = new EnumMap<>(ProblemKind.class);
  private final int maxExamples;

  public Problems() {
    this(DEFAULT_MAX_EXAMPLES);
  }

  public Problems(int maxExamples) {
    this.maxExamples = maxExamples;
  }

  /** Returns a line with the count of each group, followed by its examples. */
  public static List<String> formatGroups(List<ProblemGroup> groups) {
    List<String> lines = new ArrayList<>();
    for (ProblemGroup group : groups) {
      lines.add(formatCount(group.getKind().name(), group.getCount()));
      group.getExamplesList().forEach(example -> lines.add("  " + example));
    }
    return lines;
  }

  public static String formatCount(String label, long count) {
    return String.format(Locale.ROOT, "%-22s%,15d", label, count);
  }

  /** Keeps a file name in {@code text} from ending or forging a line. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\x%02x".formatted((int) match.group().charAt(0))));
  }

  public static long countProblems(List<ProblemGroup> groups) {
    return groups.stream().mapToLong(ProblemGroup::getCount).sum();
  }

  public synchronized void addProblem(ProblemKind kind, Supplier<String> description) {
    ProblemGroup.Builder group = getGroup(kind);
    group.setCount(group.getCount() + 1);
    if (group.getExamplesCount() < maxExamples) {
      group.addExamples(description.get());
    }
  }

  public synchronized void addGroup(ProblemGroup added) {
    ProblemGroup.Builder group = getGroup(added.getKind());
    group.setCount(group.getCount() + added.getCount());
    added.getExamplesList().stream()
        .limit(maxExamples - group.getExamplesCount())
        .forEach(group::addExamples);
  }

  public synchronized List<ProblemGroup> listGroups() {
    return groups.values().stream().map(ProblemGroup.Builder::build).toList();
  }

  private ProblemGroup.Builder getGroup(ProblemKind kind) {
    return groups.computeIfAbsent(kind, _ -> ProblemGroup.newBuilder().setKind(kind));
  }
}
