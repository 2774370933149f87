package io.spatefs.namenode.operation;

import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import org.jspecify.annotations.Nullable;

/** One call of a task to a partition's owner, whose reply is kept from run to run. */
final class RemoteCall {
  private final Task<?> task;
  private @Nullable Attempt attempt;

  private static final class Attempt {
    final PartitionRequest request;
    final WaitList waiters = new WaitList();
    PartitionReply.@Nullable Builder reply;

    Attempt(PartitionRequest request) {
      this.request = request;
    }
  }

  RemoteCall(Task<?> task) {
    this.task = task;
  }

  /** Suspends the task until {@code request} has a reply that is not a retryable refusal. */
  PartitionReply.Builder awaitReply(PartitionRequest request) {
    Attempt current = attempt != null && attempt.request.equals(request) ? attempt : send(request);
    PartitionReply.Builder reply = current.reply;
    if (reply == null) {
      throw task.suspendOn(current.waiters);
    }
    if (Statuses.isRetryable(reply.getStatus())) {
      throw retryLater();
    }
    return reply;
  }

  /** Discards the reply, and suspends the task for a short time. */
  Suspension retryLater() {
    reset();
    task.backOff();
    return new Suspension();
  }

  void reset() {
    attempt = null;
  }

  private Attempt send(PartitionRequest request) {
    Attempt sent = new Attempt(request);
    attempt = sent;
    task.driver.call(
        request.toBuilder(),
        reply -> {
          sent.reply = reply;
          sent.waiters.wakeAll();
        });
    return sent;
  }
}
