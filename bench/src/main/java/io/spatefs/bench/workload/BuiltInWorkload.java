package io.spatefs.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ticker;
import com.google.common.collect.Streams;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link WorkloadType} on a {@link Layout}. */
public final class BuiltInWorkload implements Workload {
  private final WorkloadType type;
  private final Layout layout;
  private final InputFiles inputFiles;
  private final SharedDirectories workDirectories;
  private final SharedDirectories resultDirectories;
  private final @Nullable TaskScript script;
  private final List<RetiredTree> retiredTrees;

  /** Keeps the names of runs that reuse a root apart. */
  private final String runId =
      Integer.toString(ThreadLocalRandom.current().nextInt(1 << 30), Character.MAX_RADIX);

  private ReadSource reads;
  private double coldFraction;
  private long coldEntryCount;
  private boolean pathWalk;

  public BuiltInWorkload(WorkloadType type, Layout layout) {
    this(type, layout, 1);
  }

  /** Creates a workload. {@code seed} selects the shape of {@link WorkloadType#RANDOM}. */
  public BuiltInWorkload(WorkloadType type, Layout layout, long seed) {
    this.type = type;
    this.layout = layout;
    inputFiles = new InputFiles(layout);
    workDirectories = new SharedDirectories(layout, "work");
    resultDirectories = new SharedDirectories(layout, "results");
    script = type.createScript(seed);
    retiredTrees =
        IntStream.range(0, type == WorkloadType.ARCHIVAL ? ArchivalWorker.TREE_COUNT : 0)
            .mapToObj(index -> new RetiredTree(layout, index))
            .toList();
    reads = inputFiles;
  }

  /** Precedes each operation with a stat of every ancestor, as a mount without a cache does. */
  public void enablePathWalk() {
    checkArgument(
        type == WorkloadType.CROMWELL
            || type == WorkloadType.SNAKEMAKE
            || type == WorkloadType.PYTHON,
        "--path-walk needs the workload cromwell, snakemake or python, not %s",
        type);
    pathWalk = true;
  }

  /**
   * Redirects reads of inputs to {@code source}, so that it gets {@code fraction} of all
   * operations.
   */
  public void addColdReads(ImportedNamespace source, double fraction) {
    checkArgument(!pathWalk, "--path-walk excludes --cold-fraction");
    double inputFraction = script == null ? type.getInputFraction() : script.inputFraction();
    checkArgument(
        fraction > 0 && fraction <= inputFraction,
        "--cold-fraction is %s; expected 0 to %s for workload %s",
        fraction,
        Math.floor(inputFraction * 100) / 100,
        type);
    reads = inputFiles.mixWith(source, fraction / inputFraction);
    coldFraction = fraction;
    coldEntryCount = source.namespace().getEntryCount();
  }

  @Override
  public SpatePath getRoot() {
    return layout.root();
  }

  @Override
  public Stream<Operation> createSetup(Shard shard) {
    Stream<Operation> directories =
        type.usesWorkDirectories()
            ? Stream.concat(
                workDirectories.createSetup(shard), resultDirectories.createSetup(shard))
            : Stream.empty();
    return Streams.concat(
        directories,
        script == null ? Stream.empty() : script.createSetup(workDirectories, shard),
        retiredTrees.stream().flatMap(tree -> tree.createSetup(shard)),
        inputFiles.createSetup(shard));
  }

  @Override
  public List<Worker> createWorkers(int[] workerIds, int workerCount, RandomGenerator random) {
    var context =
        new PipelineTask.Context(
            TaskAction.listBody(type == WorkloadType.WRITE_HEAVY),
            reads,
            workDirectories,
            resultDirectories);
    List<Worker> workers =
        Arrays.stream(workerIds)
            .mapToObj(id -> createWorker(id, workerCount, context, random))
            .toList();
    for (int index = 0; index < workers.size(); index++) {
      if (workers.get(index) instanceof PipelineWorker producer
          && workers.get((index + 1) % workers.size()) instanceof PipelineWorker consumer) {
        consumer.setProducer(producer);
      }
    }
    return workers;
  }

  private Worker createWorker(
      int id, int workerCount, PipelineTask.Context context, RandomGenerator random) {
    AtomicLong nameCount = new AtomicLong();
    Supplier<String> names = () -> "task-" + runId + "-" + id + "-" + nameCount.incrementAndGet();
    SharedDirectories parents =
        type.usesWorkDirectories() ? workDirectories : inputFiles.getDirectories();
    Supplier<SpatePath> newPaths = () -> parents.drawPath(random).resolve(names.get());
    return switch (type) {
      case PIPELINE, WRITE_HEAVY -> new PipelineWorker(context, names, random);
      case SPOTIFY -> new SpotifyWorker(reads, newPaths, random);
      case SPARK_V1, SPARK_V2, CROMWELL, SNAKEMAKE, PYTHON, RANDOM ->
          createScriptWorker(Objects.requireNonNull(script), names, random);
      case ARCHIVAL ->
          new ArchivalWorker(reads, retiredTrees, id, workerCount, Ticker.systemTicker(), random);
      case STAT -> () -> reads.statFile(random);
      case STAT_MISSING -> () -> Step.expectMissing(newPaths.get());
      case LIST -> () -> reads.listDirectory(random);
      case CREATE -> () -> new OwnedEntry(EntryType.FILE).createAt(newPaths.get());
      case MKDIR -> () -> new OwnedEntry(EntryType.DIRECTORY).createAt(newPaths.get());
      case MKDIRS ->
          () ->
              Step.expectSuccess(
                  Operation.of(OperationKind.MKDIRS, newPaths.get().resolve("attempt-1/out")));
      case RENAME -> new RenameWorker(EntryType.FILE, false, newPaths);
      case RENAME_ACROSS -> new RenameWorker(EntryType.FILE, true, newPaths);
      case RENAME_DIRECTORY -> new RenameWorker(EntryType.DIRECTORY, true, newPaths);
      case DELETE -> new DeleteWorker(inputFiles, id, workerCount, newPaths);
      case SETATTR ->
          () ->
              new OwnedEntry(EntryType.FILE)
                  .changeMode(inputFiles.getPath(inputFiles.drawFile(random)), random);
    };
  }

  private Worker createScriptWorker(
      TaskScript script, Supplier<String> names, RandomGenerator random) {
    Worker worker =
        new ScriptWorker(
            script,
            () ->
                new TaskScript.Task(
                    script, workDirectories.drawPath(random), names.get(), reads, random),
            random);
    return pathWalk ? new PathWalkWorker(worker) : worker;
  }

  @Override
  public Map<String, Object> getConditions() {
    return Map.of(
        "workload",
        type.toString(),
        "root",
        layout.root().toString(),
        "shared_directory_count",
        layout.directoryCount(),
        "files_per_directory",
        layout.filesPerDirectory(),
        "depth",
        layout.depth(),
        "zipf_exponent",
        layout.zipfExponent(),
        "cold_fraction",
        coldFraction,
        "cold_entry_count",
        coldEntryCount,
        "path_walk",
        pathWalk);
  }
}
