package io.spatefs.namenode.frontend;

import io.spatefs.namenode.operation.Driver;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.protocol.OperationTypes;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Limits client work per loop iteration, so that leases, ACKs and commits go ahead of it. Requests
 * past the limit wait in a bounded fair queue.
 */
public final class Admission {
  /** About one millisecond of work. */
  private static final int REQUESTS_PER_ITERATION = 256;

  private static final int RETRY_DELAY_MILLIS = 100;

  private final Instance instance;
  private final Driver driver;
  private final FairQueue<Runnable> queue = new FairQueue<>();
  private int iterationRequestCount;

  public Admission(Instance instance, Driver driver) {
    this.instance = instance;
    this.driver = driver;
  }

  public int getQueuedCount() {
    return queue.size();
  }

  /** Executes, queues or refuses {@code request}, which arrived on {@code connection}. */
  public void admit(
      Connection connection,
      ClientRequest request,
      Principal principal,
      Consumer<ClientReply.Builder> sender) {
    boolean timed = instance.meter.shouldTimeRequest();
    long startNanos = timed ? instance.loop.getMonotonicNanos() : 0;
    Consumer<ClientReply.Builder> responder =
        reply -> {
          if (timed) {
            instance.meter.recordLatency(
                OperationTypes.isMutation(request.getType()),
                instance.loop.getMonotonicNanos() - startNanos);
          }
          sender.accept(completeReply(reply));
        };
    if (iterationRequestCount == 0) {
      instance.loop.execute(this::endIteration);
    }
    if (iterationRequestCount < REQUESTS_PER_ITERATION) {
      iterationRequestCount++;
      driver.submit(request, principal, responder);
    } else if (!queue.offer(
        connection,
        request.getSessionId(),
        () -> driver.submit(request, principal, responder),
        instance.options.maxPendingOperations())) {
      responder.accept(ClientReply.newBuilder().setStatus(Status.OVERLOADED));
    }
  }

  private ClientReply.Builder completeReply(ClientReply.Builder reply) {
    switch (reply.getStatus()) {
      case OVERLOADED -> {
        instance.meter.recordRefusal();
        reply
            .setRetryDelayMillis(RETRY_DELAY_MILLIS)
            .setRoutingVersion(instance.getRouting().getVersion());
      }
      case NOT_OWNER, UNAVAILABLE -> reply.setRoutingVersion(instance.getRouting().getVersion());
      default -> {}
    }
    return reply.setTimestampMicros(instance.clock.readMicros());
  }

  private void endIteration() {
    if (queue.size() == 0) {
      iterationRequestCount = 0;
    } else {
      // A timer, unlike a task, lets the loop read its sockets first.
      instance.loop.schedule(Duration.ofNanos(1), this::serveQueue);
    }
  }

  private void serveQueue() {
    for (int count = 0; count < REQUESTS_PER_ITERATION && queue.size() > 0; count++) {
      queue.remove().run();
    }
    endIteration();
  }
}
