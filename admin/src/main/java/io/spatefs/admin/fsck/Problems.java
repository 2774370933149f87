package io.spatefs.admin.fsck;

import io.spatefs.protocol.wire.ProblemGroup;
import io.spatefs.protocol.wire.ProblemKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts problems by kind, and keeps the first descriptions of each. Thread-safe. */
final class Problems {
  private static final int MAX_EXAMPLES = 10;

  private final Map<ProblemKind, ProblemGroup.Builder> groups = new EnumMap<>(ProblemKind.class);

  synchronized void addProblem(ProblemKind kind, Supplier<String> description) {
    ProblemGroup.Builder group = getGroup(kind);
    group.setCount(group.getCount() + 1);
    if (group.getExamplesCount() < MAX_EXAMPLES) {
      group.addExamples(description.get());
    }
  }

  synchronized void addGroup(ProblemGroup added) {
    ProblemGroup.Builder group = getGroup(added.getKind());
    group.setCount(group.getCount() + added.getCount());
    added.getExamplesList().stream()
        .limit(MAX_EXAMPLES - group.getExamplesCount())
        .forEach(group::addExamples);
  }

  synchronized List<ProblemGroup> listGroups() {
    return groups.values().stream().map(ProblemGroup.Builder::build).toList();
  }

  private ProblemGroup.Builder getGroup(ProblemKind kind) {
    return groups.computeIfAbsent(kind, _ -> ProblemGroup.newBuilder().setKind(kind));
  }
}
