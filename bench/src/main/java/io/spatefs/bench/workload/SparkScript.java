package io.spatefs.bench.workload;

import io.spatefs.protocol.wire.EntryType;

/** A Spark task that reads a Parquet file and writes one. See journal/real-traffic.md. */
final class SparkScript {
  private static final String OUTPUT = "output";
  private static final String ATTEMPT =
      OUTPUT + "/_temporary/0/_temporary/attempt_2027010817214220162688793_m_#";
  private static final String COMMITTED =
      OUTPUT + "/_temporary/0/task_2027010817214220162688793_m_#";
  private static final String PART = "/part-#-684b-4de5-80d3-1ad7f24c-c000.snappy.parquet";

  private SparkScript() {}

  /** Returns the task under {@code FileOutputCommitter}'s {@code algorithmVersion}, 1 or 2. */
  static TaskScript createScript(int algorithmVersion) {
    TaskScriptBuilder script = new TaskScriptBuilder();
    script.addSharedEntry(OUTPUT + "/_temporary/0/_temporary", EntryType.DIRECTORY);
    // The reader stats and opens its input twice.
    for (int index = 0; index < 4; index++) {
      script.statInput();
    }
    // The Hadoop client makes the parent only after a create has failed.
    script.createFile(ATTEMPT + PART);
    script.makeDirectories(ATTEMPT);
    script.createFile(ATTEMPT + PART);
    script.updateFile(ATTEMPT + PART);
    script.statPaths(ATTEMPT + PART);
    script.statDirectory(ATTEMPT);
    script.statDirectory(ATTEMPT);
    String source = ATTEMPT;
    if (algorithmVersion == 1) {
      script.statPaths(COMMITTED);
      script.renameEntry(ATTEMPT, COMMITTED);
      source = COMMITTED;
    }
    // Under version 1 the driver does this for each task, when the job commits.
    script.statDirectory(OUTPUT);
    script.listDirectory(source);
    script.statPaths(OUTPUT + PART);
    script.renameEntry(source + PART, OUTPUT + PART);
    // The task's share of the driver's recursive delete of _temporary.
    script.deleteEntry(source);
    return script.build();
  }
}
