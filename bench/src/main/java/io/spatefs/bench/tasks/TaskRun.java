package io.spatefs.bench.tasks;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.load.ArrivalProcess;
import io.spatefs.bench.load.ClientPlan;
import io.spatefs.bench.load.Progress;
import io.spatefs.bench.load.RunMonitor;
import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.report.Report;
import io.spatefs.bench.target.ServerSampler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@code tasks} workload: {@link #runSetup}, then {@link #runLoad}. */
public final class TaskRun implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRun.class);

  private static final int MAX_WORKER_COUNT = 4096;
  private static final Duration SETUP_POLL_INTERVAL = Duration.ofMillis(100);

  // An unfinished task counts with the calls of an average one, or it would hardly affect a p99.
  private static final int MEAN_READ_COUNT = 99;
  private static final int MEAN_WRITE_COUNT = 43;

  private final TaskPlan plan;
  private final ClientPlan clientPlan;
  private final String workerProgram;
  private final List<TaskWorker> workers = new ArrayList<>();

  public TaskRun(TaskPlan plan, ClientPlan clientPlan) throws IOException {
    this(plan, clientPlan, TaskWorker.readProgram());
  }

  TaskRun(TaskPlan plan, ClientPlan clientPlan, String workerProgram) {
    int shardCount = clientPlan.shard().count();
    checkArgument(
        plan.workerCount() >= shardCount
            && plan.workerCount() <= (long) MAX_WORKER_COUNT * shardCount,
        "--workers is %s; expected 1 to %s for each shard of tasks",
        plan.workerCount(),
        MAX_WORKER_COUNT);
    this.plan = plan;
    this.clientPlan = clientPlan;
    this.workerProgram = workerProgram;
  }

  /** Starts the workers, which create the shared files. */
  public void runSetup() throws IOException {
    Shard shard = clientPlan.shard();
    for (int index = shard.index(); index < plan.workerCount(); index += shard.count()) {
      workers.add(new TaskWorker(workerProgram, plan, index, workers.size(), clientPlan.timeout()));
    }
    List<TaskWorker> creators = workers.subList(0, shard.index() == 0 ? 1 : 0);
    runSetupCommand("create_root", creators);
    awaitSetupStep("root", 1);
    for (int index = 1; index < plan.mounts().size(); index++) {
      checkArgument(
          Files.isDirectory(plan.getRoot(index)),
          "%s does not exist; every --mount must show the same directory of one file system",
          plan.getRoot(index));
    }
    runSetupCommand("drop_privileges", workers);
    runSetupCommand("create_directories", creators);
    awaitSetupStep("directories", 1);
    runSetupCommand("create_files", workers);
    awaitSetupStep("files", shard.count());
  }

  /** Waits until the first {@code shardCount} shards have marked {@code step} as complete. */
  private void awaitSetupStep(String step, int shardCount) throws IOException {
    if (clientPlan.shard().count() == 1) {
      return;
    }
    IntFunction<Path> getMarker = index -> plan.getRoot(0).resolve(".setup-" + step + "-" + index);
    if (clientPlan.shard().index() < shardCount) {
      Files.createFile(getMarker.apply(clientPlan.shard().index()));
    }
    Instant deadline = clientPlan.computeSetupDeadline(plan.warmup());
    for (int index = 0; index < shardCount; index++) {
      while (!Files.exists(getMarker.apply(index))) {
        checkState(
            Instant.now().isBefore(deadline),
            "shard %s did not finish its setup below %s by %s",
            index,
            plan.getRoot(0),
            deadline);
        Uninterruptibles.sleepUninterruptibly(SETUP_POLL_INTERVAL);
      }
    }
  }

  private static void runSetupCommand(String command, List<TaskWorker> recipients)
      throws IOException {
    for (TaskWorker worker : recipients) {
      worker.sendCommand(command);
    }
    for (TaskWorker worker : recipients) {
      TaskWorker.Outcome outcome = worker.readOutcome();
      if (outcome.aborted()) {
        throw new IOException(
            "setup failed: " + outcome.failure() + String.join("; ", outcome.wrongAnswers()));
      }
    }
  }

  /** Runs the warm-up and the load, and ends early when {@code interruption} completes. */
  public Report runLoad(
      ServerSampler servers, Consumer<Progress> listener, CompletableFuture<?> interruption)
      throws IOException {
    Map<String, Object> conditions = describeConditions();
    Load load = new Load(new LatencyRecorder(clientPlan.computeStartNanos(plan.warmup())));
    try (RunMonitor monitor = new RunMonitor(servers, load.recorder, listener)) {
      load.runTasks(interruption);
      return monitor.createReport(conditions, (double) workers.size() / plan.workerCount());
    }
  }

  private Map<String, Object> describeConditions() throws IOException {
    Map<String, Object> conditions = new HashMap<>(clientPlan.getConditions());
    conditions.remove("generator_thread_count");
    conditions.put("workload", TaskPlan.WORKLOAD_NAME);
    conditions.put("clients", "processes");
    conditions.put("target", Files.getFileStore(plan.getRoot(0)).type());
    conditions.put("mounts", plan.mounts().stream().map(Path::toString).toList());
    conditions.put("root", plan.layout().root().toString());
    conditions.put("user", Files.getOwner(plan.getRoot(0)).getName());
    conditions.put("directory_count", plan.layout().directoryCount());
    conditions.put("files_per_directory", plan.layout().filesPerDirectory());
    conditions.put("zipf_exponent", plan.layout().zipfExponent());
    conditions.put("max_file_bytes", plan.maxFileBytes());
    conditions.put("profile", plan.profile().toString());
    conditions.put("worker_count", plan.workerCount());
    conditions.put("warmup_seconds", plan.warmup().toMillis() / 1e3);
    conditions.put("seed", plan.seed());
    return conditions;
  }

  @Override
  public void close() throws IOException {
    for (TaskWorker worker : workers) {
      worker.close();
    }
  }

  /** Each worker has a thread, which takes the next arrival when its previous task has ended. */
  private final class Load {
    private final LatencyRecorder recorder;
    private final ArrivalProcess arrivals =
        new ArrivalProcess(
            plan.profile(),
            plan.warmup(),
            (double) workers.size() / plan.workerCount(),
            clientPlan.shard().createRandom(plan.seed()));

    /** The scheduled starts of the tasks that workers have taken and that are not yet recorded. */
    private final Map<TaskWorker, Long> pendingTasks = new HashMap<>();

    /** No task is scheduled after this time. */
    private volatile long endNanos;

    /** Omits the tasks that end after {@link #endNanos}, since they run under a lighter load. */
    private long completedCount;

    private boolean abandoned;

    Load(LatencyRecorder recorder) {
      this.recorder = recorder;
      endNanos = recorder.getStartNanos() + plan.profile().getDurationNanos();
    }

    void runTasks(CompletableFuture<?> interruption) {
      CompletableFuture<Void> finished =
          CompletableFuture.allOf(
              workers.stream()
                  .map(
                      worker ->
                          CompletableFuture.runAsync(
                              () -> runWorker(worker), Thread.ofPlatform().daemon()::start))
                  .toArray(CompletableFuture[]::new));
      long timeoutNanos = endNanos + clientPlan.timeout().toNanos() - System.nanoTime();
      try {
        CompletableFuture.anyOf(finished, interruption)
            .completeOnTimeout(null, timeoutNanos, TimeUnit.NANOSECONDS)
            .join();
        if (interruption.isDone()) {
          endNanos = Math.min(endNanos, System.nanoTime());
          finished
              .completeOnTimeout(null, ClientPlan.INTERRUPT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
              .join();
        }
      } finally {
        abandonTasks();
      }
      recorder.recordTaskRate(
          completedCount * 1e9 / Math.max(1, endNanos - recorder.getStartNanos()));
    }

    private void runWorker(TaskWorker worker) {
      sleepUntil(recorder.getStartNanos() - plan.warmup().toNanos());
      for (OptionalLong scheduled = takeArrival(worker);
          scheduled.isPresent();
          scheduled = takeArrival(worker)) {
        long scheduledNanos = scheduled.getAsLong();
        sleepUntil(scheduledNanos);
        if (scheduledNanos >= endNanos) {
          return;
        }
        long waitNanos = plan.profile().isSaturating() ? 0 : System.nanoTime() - scheduledNanos;
        try {
          worker.sendCommand("run_task");
          recordTask(worker, worker.readOutcome(), waitNanos, System.nanoTime());
        } catch (IOException e) {
          // The other workers take the remaining arrivals, and the run keeps its report.
          TaskWorker.Outcome outcome =
              new TaskWorker.Outcome(List.of(), List.of(), e.toString(), true);
          recordTask(worker, outcome, waitNanos, System.nanoTime());
          return;
        }
      }
    }

    private synchronized OptionalLong takeArrival(TaskWorker worker) {
      long scheduledNanos = plan.profile().isSaturating() ? System.nanoTime() : pollArrivalNanos();
      if (abandoned || scheduledNanos >= endNanos) {
        return OptionalLong.empty();
      }
      pendingTasks.put(worker, scheduledNanos);
      return OptionalLong.of(scheduledNanos);
    }

    /** Returns the next scheduled start of an open loop, or a time from {@link #endNanos} on. */
    private long pollArrivalNanos() {
      long scheduledNanos = recorder.getStartNanos() + arrivals.getElapsedNanos();
      arrivals.advance();
      return scheduledNanos;
    }

    /** Each call is as late as its task, which waited {@code waitNanos} for a worker. */
    private synchronized void recordTask(
        TaskWorker worker, TaskWorker.Outcome outcome, long waitNanos, long taskEndNanos) {
      Long scheduledNanos = pendingTasks.remove(worker);
      if (scheduledNanos == null) {
        return;
      }
      recorder.recordWrongAnswers(outcome.wrongAnswers().size(), outcome.wrongAnswers());
      if (outcome.aborted()) {
        LOGGER.warn("a task was aborted: {} {}", outcome.failure(), outcome.wrongAnswers());
        recordUnfinishedTask(scheduledNanos);
        return;
      }
      for (TaskWorker.Call call : outcome.calls()) {
        recorder.recordCompletion(
            call.kind(), call.startNanos() - waitNanos, call.startNanos(), call.endNanos());
      }
      recorder.recordTask(scheduledNanos, taskEndNanos, outcome.calls().size());
      if (taskEndNanos >= recorder.getStartNanos() && taskEndNanos < endNanos) {
        completedCount++;
      }
    }

    private void recordUnfinishedTask(long scheduledNanos) {
      for (int index = 0; index < MEAN_READ_COUNT + MEAN_WRITE_COUNT; index++) {
        recorder.recordUnfinished(
            index < MEAN_READ_COUNT ? OperationKind.READ : OperationKind.WRITE, scheduledNanos);
      }
      recorder.recordUnfinishedTask(scheduledNanos);
    }

    private synchronized void abandonTasks() {
      abandoned = true;
      pendingTasks.values().removeIf(scheduledNanos -> scheduledNanos >= endNanos);
      TaskWorker.killProcesses(pendingTasks.keySet());
      pendingTasks.values().forEach(this::recordUnfinishedTask);
      pendingTasks.clear();
      if (!plan.profile().isSaturating()) {
        for (long nanos = pollArrivalNanos(); nanos < endNanos; nanos = pollArrivalNanos()) {
          recordUnfinishedTask(nanos);
        }
      }
    }

    private static void sleepUntil(long nanos) {
      while (nanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(nanos - System.nanoTime());
      }
    }
  }
}
