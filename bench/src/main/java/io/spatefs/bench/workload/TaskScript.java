package io.spatefs.bench.workload;

import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The operations of one task and their answers, which all workers share. {@link TaskScriptBuilder}
 * describes the path templates.
 *
 * @param sharedEntries what the setup creates in each job directory, parents first
 * @param entryCount the number of entries that one task creates
 * @param inputFraction the fraction of {@code instructions} that read the shared inputs
 */
record TaskScript(
    Map<String, EntryType> sharedEntries,
    List<Function<Task, Step>> instructions,
    int entryCount,
    double inputFraction) {
  static final String TASK_NAME = "#";

  /** The state of one execution of a script. */
  static final class Task {
    final ReadSource reads;
    final RandomGenerator random;

    /** Indexed in order of creation, and null until then. */
    final OwnedEntry[] entries;

    private final SpatePath jobDirectory;
    private final String name;

    Task(
        TaskScript script,
        SpatePath jobDirectory,
        String name,
        ReadSource reads,
        RandomGenerator random) {
      this.jobDirectory = jobDirectory;
      this.name = name;
      this.reads = reads;
      this.random = random;
      entries = new OwnedEntry[script.entryCount()];
    }

    String expandTemplate(String template) {
      return template.replace(TASK_NAME, name);
    }

    SpatePath resolvePath(String template) {
      return jobDirectory.resolve(expandTemplate(template));
    }
  }

  /** Returns a mode that depends on {@code template}, to detect an answer about another file. */
  static int deriveSharedMode(String template, EntryType type) {
    return type == EntryType.FILE ? InputFiles.deriveMode(template.hashCode()) : 0755;
  }

  Stream<Operation> createSetup(SharedDirectories jobDirectories, Shard shard) {
    return jobDirectories
        .createSetup(shard)
        .flatMap(mkdirs -> Stream.concat(Stream.of(mkdirs), createSharedEntries(mkdirs.path())));
  }

  private Stream<Operation> createSharedEntries(SpatePath jobDirectory) {
    return sharedEntries.entrySet().stream()
        .map(
            entry ->
                Operation.withMode(
                    entry.getValue() == EntryType.FILE ? OperationKind.CREATE : OperationKind.MKDIR,
                    jobDirectory.resolve(entry.getKey()),
                    deriveSharedMode(entry.getKey(), entry.getValue())));
  }
}
