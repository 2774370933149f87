package io.spatefs.bench.report;

import java.util.Locale;

/** The operations of the trace format. */
public enum OperationKind {
  STAT,
  LIST,
  CREATE,
  MKDIR,
  MKDIRS,
  RENAME,
  DELETE,
  SETATTR;

  private final String label = name().toLowerCase(Locale.ROOT);

  public boolean isWrite() {
    return this != STAT && this != LIST;
  }

  /** Returns the name used in traces, histories and reports. */
  public String getLabel() {
    return label;
  }
}
