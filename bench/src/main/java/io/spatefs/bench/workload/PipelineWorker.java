package io.spatefs.bench.workload;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one {@link PipelineTask} after another, and polls for the markers of another worker. */
final class PipelineWorker implements Worker {
  private final PipelineTask.Context context;
  private final Supplier<String> names;
  private final RandomGenerator random;
  private final Supplier<Step> pollMarker = this::pollProducer;
  private PipelineTask task;
  private PipelineWorker producer = this;
  private @Nullable Marker awaitedMarker;

  PipelineWorker(PipelineTask.Context context, Supplier<String> names, RandomGenerator random) {
    this.context = context;
    this.names = names;
    this.random = random;
    // A first task of random length keeps workers that start together out of lockstep.
    task =
        new PipelineTask(context, names.get(), 1 + random.nextInt(context.body().size()), random);
  }

  /** Sets the worker, of the same thread, whose markers this one polls for. */
  void setProducer(PipelineWorker producer) {
    this.producer = producer;
  }

  @Override
  public Step createNextStep() {
    if (task.isFinished()) {
      reset();
    }
    return task.createNextStep(pollMarker);
  }

  @Override
  public void reset() {
    task = new PipelineTask(context, names.get(), context.body().size(), random);
  }

  private Step pollProducer() {
    Marker marker = awaitedMarker == null ? producer.task.getMarker() : awaitedMarker;
    awaitedMarker = marker.isObserved() ? null : marker;
    return marker.pollFile();
  }
}
