package io.spatefs.bench.workload;

import io.spatefs.protocol.wire.EntryType;
import java.util.List;

/** One shard of a WDL scatter on Cromwell's local backend. See journal/real-traffic.md. */
final class CromwellScript {
  private static final String CALL =
      "cromwell-executions/scatter_counts/21e03a2a-a610-40ce-83e3-b25d6c6ff48a/call-count";

  /** Every shard of a scatter links this file, as it would a reference genome. */
  private static final String SHARED_INPUT = "inputs/x05.reads";

  private static final String SHARD = CALL + "/shard-#";
  private static final String EXECUTION = SHARD + "/execution";
  private static final String INPUT = SHARD + "/inputs/-2116839666/x05.reads";
  private static final String TEMPORARY = EXECUTION + "/tmp.71qRbF";
  private static final String GLOB = EXECUTION + "/glob-1a066e1914eb4a6ef118d92137fa761f";
  private static final List<String> OUTPUTS =
      List.of("/A.counts", "/C.counts", "/G.counts", "/T.counts");
  private static final List<String> FIFOS =
      List.of(TEMPORARY + "/out.17218", TEMPORARY + "/err.17218");

  private final TaskScriptBuilder script = new TaskScriptBuilder();

  private CromwellScript() {}

  static TaskScript createScript() {
    CromwellScript task = new CromwellScript();
    task.script.addSharedEntry(CALL, EntryType.DIRECTORY);
    task.script.addSharedEntry(SHARED_INPUT, EntryType.FILE);
    task.prepareShard();
    task.runCommand();
    task.collectGlob();
    task.readResults();
    return task.script.build();
  }

  private void prepareShard() {
    for (String directory :
        List.of(SHARD, EXECUTION, SHARD + "/inputs", SHARD + "/inputs/-2116839666")) {
      makeDirectory(directory);
    }
    script.statInput();
    linkFile(SHARED_INPUT, INPUT);
    script.statPaths(EXECUTION + "/stdout");
    for (String name :
        List.of(
            "/script",
            "/script.submit",
            "/script.background",
            "/stdout.background",
            "/stderr.background")) {
      writeFile(EXECUTION + name);
    }
    for (String name :
        List.of("/script.background", "/stdout.background", "/script.submit", "/script")) {
      script.statPaths(EXECUTION + name, EXECUTION + name);
    }
  }

  private void runCommand() {
    makeDirectory(TEMPORARY);
    FIFOS.forEach(this::createFile);
    for (String name : List.of("/stdout", "/stderr")) {
      writeFile(EXECUTION + name);
      script.updateFile(EXECUTION + name);
    }
    FIFOS.forEach(fifo -> script.statPaths(fifo, fifo));
    script.statPaths(EXECUTION + "/script", INPUT, INPUT);
    OUTPUTS.forEach(name -> writeFile(EXECUTION + name));
    writeFile(EXECUTION + "/rc.tmp");
    script.listDirectory(EXECUTION);
    script.listDirectory(TEMPORARY);
  }

  private void collectGlob() {
    makeDirectory(GLOB);
    writeFile(GLOB + "/cromwell_glob_control_file");
    script.listDirectory(EXECUTION);
    for (String name : OUTPUTS) {
      script.statPaths(EXECUTION + name);
      linkFile(EXECUTION + name, GLOB + name);
    }
    writeFile(GLOB + ".list");
    script.listDirectory(GLOB);
    script.statPaths(EXECUTION + "/rc.tmp", EXECUTION + "/rc");
    script.renameEntry(EXECUTION + "/rc.tmp", EXECUTION + "/rc");
    for (String fifo : FIFOS) {
      script.statPaths(fifo);
      script.deleteEntry(fifo);
    }
  }

  private void readResults() {
    script.statPaths(
        EXECUTION + "/rc", EXECUTION + "/memory_retry_rc", GLOB + ".list", EXECUTION + "/stdout");
    // The engine checks each output, and again when it localizes the next call's inputs.
    for (int pass = 0; pass < 2; pass++) {
      OUTPUTS.forEach(name -> script.statPaths(GLOB + name));
    }
  }

  private void makeDirectory(String template) {
    script.statPaths(template);
    script.makeDirectory(template);
  }

  private void createFile(String template) {
    script.statPaths(template);
    script.createFile(template);
  }

  private void linkFile(String existing, String destination) {
    script.statPaths(destination);
    script.linkFile(existing, destination);
  }

  private void writeFile(String template) {
    createFile(template);
    script.statPaths(template);
    script.updateFile(template);
  }
}
