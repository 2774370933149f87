package io.spatefs.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The built-in workloads. */
public enum WorkloadType {
  PIPELINE,
  WRITE_HEAVY,
  SPOTIFY,
  STAT,
  STAT_MISSING,
  LIST,
  CREATE,
  MKDIR,
  MKDIRS,
  RENAME,
  RENAME_ACROSS,
  RENAME_DIRECTORY,
  DELETE,
  SETATTR;

  public static WorkloadType parse(String label) {
    return Arrays.stream(values())
        .filter(type -> type.toString().equals(label))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown workload '" + label + "'; expected one of " + List.of(values())));
  }

  /** Returns whether the workload has several operations. */
  public boolean isMixed() {
    return this == PIPELINE || this == WRITE_HEAVY || this == SPOTIFY;
  }

  /** Returns the fraction of the operations that read shared inputs. */
  double getInputFraction() {
    return switch (this) {
      case PIPELINE, WRITE_HEAVY -> TaskAction.computeInputFraction(this == WRITE_HEAVY);
      case SPOTIFY -> SpotifyWorker.INPUT_FRACTION;
      case STAT, LIST -> 1;
      default -> 0;
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
