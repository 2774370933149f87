package io.spatefs.bench.load;

import com.google.common.collect.Lists;
import io.spatefs.bench.report.Latencies;
import io.spatefs.bench.report.LatencyRecorder;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.Session;
import io.spatefs.bench.workload.Step;
import io.spatefs.bench.workload.Worker;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one thread. Arrivals go to the active workers in turn, whether or not they are
 * busy, and wait there: a slow answer delays its worker's later operations and counts in their
 * latency too.
 */
final class WorkerPool {
  private final ClientLoop clientLoop;
  private final LoadPlan plan;
  private final ClientPlan clientPlan;
  private final RandomGenerator random;
  private final List<WorkerState> workers = new ArrayList<>();
  private final double peakRate;
  private final long durationNanos;
  private final CompletableFuture<Latencies> finished = new CompletableFuture<>();

  /** How late the generator itself noticed arrivals. */
  private final Latencies dispatchDelays = new Latencies();

  private LatencyRecorder recorder = new LatencyRecorder(0);
  private int activeCount;
  private int nextWorkerIndex;
  private int busyCount;
  private boolean arrivalsEnded;

  WorkerPool(
      ClientLoop clientLoop,
      LoadPlan plan,
      ClientPlan clientPlan,
      List<Worker> members,
      RandomGenerator random) {
    this.clientLoop = clientLoop;
    this.plan = plan;
    this.clientPlan = clientPlan;
    this.random = random;
    peakRate = plan.profile().getPeakRate();
    durationNanos = plan.profile().getDurationNanos();
    for (List<Worker> group :
        Lists.partition(members, clientPlan.clientKind().getWorkersPerSession())) {
      SharedSession session = new SharedSession(workers.size());
      group.forEach(worker -> workers.add(new WorkerState(session, worker)));
    }
  }

  /** Starts the load. The result has the dispatch delays, once every operation is recorded. */
  CompletableFuture<Latencies> start(LatencyRecorder recorder, CompletableFuture<?> interruption) {
    this.recorder = recorder;
    clientLoop.loop().execute(() -> scheduleAt(-plan.warmup().toNanos(), this::startArrivals));
    var _ =
        interruption.thenRunAsync(
            () ->
                runUnlessFinished(
                    () ->
                        endArrivals(
                            System.nanoTime() - recorder.getStartNanos(),
                            ClientPlan.INTERRUPT_TIMEOUT)),
            clientLoop.loop()::execute);
    return finished;
  }

  private void startArrivals() {
    if (plan.profile().isSaturating()) {
      activeCount = workers.size();
      workers.forEach(worker -> worker.addArrival(System.nanoTime()));
      scheduleAt(durationNanos, this::endArrivals);
    } else {
      dispatchArrivals(
          new ArrivalProcess(
              plan.profile(), plan.warmup(), (double) workers.size() / plan.workerCount(), random));
    }
  }

  private void dispatchArrivals(ArrivalProcess arrivals) {
    if (arrivalsEnded) {
      return;
    }
    long elapsedNanos = System.nanoTime() - recorder.getStartNanos();
    while (!arrivals.hasEnded() && arrivals.getElapsedNanos() <= elapsedNanos) {
      setActiveCount(
          Math.clamp(
              (long) Math.ceil(workers.size() * arrivals.getRate() / peakRate), 1, workers.size()));
      if (nextWorkerIndex >= activeCount) {
        nextWorkerIndex = 0;
      }
      workers
          .get(nextWorkerIndex++)
          .addArrival(recorder.getStartNanos() + arrivals.getElapsedNanos());
      if (arrivals.getElapsedNanos() >= 0) {
        dispatchDelays.recordMicros((elapsedNanos - arrivals.getElapsedNanos()) / 1000);
      }
      arrivals.advance();
    }
    if (arrivals.hasEnded()) {
      scheduleAt(durationNanos, this::endArrivals);
    } else {
      scheduleAt(arrivals.getElapsedNanos(), () -> dispatchArrivals(arrivals));
    }
  }

  private void setActiveCount(int count) {
    int previousCount = activeCount;
    activeCount = count;
    for (int index = count; index < previousCount; index++) {
      workers.get(index).session.closeIfUnused();
    }
  }

  private void endArrivals() {
    endArrivals(durationNanos, clientPlan.timeout());
  }

  private void endArrivals(long elapsedNanos, Duration timeout) {
    arrivalsEnded = true;
    scheduleAt(elapsedNanos + timeout.toNanos(), this::abandonOperations);
    finishIfIdle();
  }

  private void finishIfIdle() {
    if (arrivalsEnded && busyCount == 0) {
      finished.complete(dispatchDelays);
    }
  }

  private void abandonOperations() {
    workers.forEach(WorkerState::recordUnfinished);
    finished.complete(dispatchDelays);
  }

  private void scheduleAt(long elapsedNanos, Runnable task) {
    long delayNanos = recorder.getStartNanos() + elapsedNanos - System.nanoTime();
    clientLoop
        .loop()
        .schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> runUnlessFinished(task));
  }

  private void runUnlessFinished(Runnable task) {
    try {
      if (!finished.isDone()) {
        task.run();
      }
    } catch (RuntimeException e) {
      finished.completeExceptionally(e);
    }
  }

  /** The session of consecutive workers. It is open while one of them is active or busy. */
  private final class SharedSession {
    private final int firstWorkerIndex;
    private int busyWorkerCount;
    private @Nullable Session session;

    SharedSession(int firstWorkerIndex) {
      this.firstWorkerIndex = firstWorkerIndex;
    }

    Session getOrOpen() {
      if (session == null) {
        session = clientLoop.openSession(clientPlan.clientKind());
      }
      return session;
    }

    /** Workers that leave close their sockets, as a process that exits would. */
    void closeIfUnused() {
      if (session != null && firstWorkerIndex >= activeCount && busyWorkerCount == 0) {
        session.close();
        session = null;
      }
    }
  }

  private final class WorkerState {
    private final SharedSession session;
    private final Worker worker;

    /** The scheduled starts of the operation in flight and of those that wait for it. */
    private final LongArrayFIFOQueue scheduledNanos = new LongArrayFIFOQueue();

    private OperationKind kindInFlight = OperationKind.STAT;
    private long sentNanos;

    WorkerState(SharedSession session, Worker worker) {
      this.session = session;
      this.worker = worker;
    }

    void addArrival(long nanos) {
      scheduledNanos.enqueue(nanos);
      if (scheduledNanos.size() == 1) {
        busyCount++;
        session.busyWorkerCount++;
        sendOperation();
      }
    }

    private void sendOperation() {
      Step step = worker.createNextStep();
      kindInFlight = step.operation().kind();
      sentNanos = System.nanoTime();
      session
          .getOrOpen()
          .execute(step.operation(), result -> runUnlessFinished(() -> handleResult(step, result)));
    }

    private void handleResult(Step step, Result result) {
      long nowNanos = System.nanoTime();
      if (result.isFinal()) {
        recorder.recordCompletion(kindInFlight, scheduledNanos.dequeueLong(), sentNanos, nowNanos);
        String error = step.check().findError(result);
        if (error != null) {
          recorder.recordWrongAnswer(step.operation() + ": " + error);
          worker.reset();
        }
      } else {
        recorder.recordUnfinished(kindInFlight, scheduledNanos.dequeueLong());
        worker.reset();
      }
      if (plan.profile().isSaturating()
          && !arrivalsEnded
          && nowNanos - recorder.getStartNanos() < durationNanos) {
        scheduledNanos.enqueue(nowNanos);
      }
      if (scheduledNanos.isEmpty()) {
        busyCount--;
        session.busyWorkerCount--;
        session.closeIfUnused();
        finishIfIdle();
      } else {
        sendOperation();
      }
    }

    void recordUnfinished() {
      while (!scheduledNanos.isEmpty()) {
        recorder.recordUnfinished(kindInFlight, scheduledNanos.dequeueLong());
        kindInFlight = worker.createNextStep().operation().kind();
      }
    }
  }
}
