package io.spatefs.bench.report;

import com.google.common.collect.ImmutableList;
import java.util.EnumSet;
import java.util.Locale;

/** The operations that a load generator sends. */
public enum OperationKind {
  STAT,
  LIST,
  CREATE,
  MKDIR,
  MKDIRS,
  RENAME,
  DELETE,
  SETATTR,
  LINK,
  /** Reads a directory's mtime, which its children's owner keeps. */
  DIRECTORY_TIME;

  /** The operations of the trace format. */
  public static final ImmutableList<OperationKind> TRACE_KINDS =
      ImmutableList.copyOf(EnumSet.range(STAT, SETATTR));

  private final String label = name().toLowerCase(Locale.ROOT);

  public boolean isWrite() {
    return this != STAT && this != LIST && this != DIRECTORY_TIME;
  }

  /** Returns the name used in traces, histories and reports. */
  public String getLabel() {
    return label;
  }
}
