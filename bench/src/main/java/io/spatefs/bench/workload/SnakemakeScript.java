package io.spatefs.bench.workload;

import io.spatefs.protocol.wire.EntryType;
import java.util.List;

/** A Snakemake job with one output and a log. See journal/real-traffic.md. */
final class SnakemakeScript {
  private static final String INCOMPLETE = ".snakemake/incomplete";
  private static final String METADATA = ".snakemake/metadata";

  /** Snakemake names a record by the Base64 of the output's path. */
  private static final String RECORD = "/d29yay8w#";

  private static final String DIRECTORY = "work/#";
  private static final String OUTPUT = DIRECTORY + "/sorted.gz";
  private static final String LOG = "logs/#.log";

  private SnakemakeScript() {}

  static TaskScript createScript() {
    TaskScriptBuilder script = new TaskScriptBuilder();
    for (String directory : List.of(INCOMPLETE, METADATA, "work", "logs")) {
      script.addSharedEntry(directory, EntryType.DIRECTORY);
    }
    script.statPaths(METADATA + RECORD);
    script.statInput();
    script.statPaths(DIRECTORY);
    writeRecord(script, INCOMPLETE);
    script.statPaths(DIRECTORY, LOG, DIRECTORY);
    script.makeDirectory(DIRECTORY);

    script.statInput();
    writeFile(script, OUTPUT + ".tmp");
    script.statPaths(OUTPUT + ".tmp", OUTPUT);
    script.renameEntry(OUTPUT + ".tmp", OUTPUT);
    script.statInput();
    writeFile(script, LOG);
    script.listDirectory(DIRECTORY);

    // Snakemake checks and touches the output, and then records the job.
    script.statPaths(LOG, OUTPUT);
    script.updateFile(OUTPUT);
    script.statPaths(OUTPUT, INCOMPLETE + RECORD, OUTPUT);
    script.statInput();
    writeRecord(script, METADATA);
    script.statPaths(INCOMPLETE + RECORD);
    script.deleteEntry(INCOMPLETE + RECORD);
    script.statPaths(OUTPUT);
    return script.build();
  }

  private static void writeRecord(TaskScriptBuilder script, String directory) {
    String temporary = directory + "/tmp#";
    writeFile(script, temporary);
    script.statPaths(temporary, directory + RECORD);
    script.renameEntry(temporary, directory + RECORD);
  }

  private static void writeFile(TaskScriptBuilder script, String template) {
    script.statPaths(template);
    script.createFile(template);
    script.statPaths(template);
    script.updateFile(template);
  }
}
