package io.spatefs.namenode.operation;

import io.spatefs.namenode.commit.CommitLog;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.OwnedPartition;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.namenode.wait.Waiter;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.RenameId;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs tasks: routes each to its partition's owner, executes it under a valid lease, parks it while
 * it waits, and releases its result once all that it depends on is durable.
 */
public final class Driver implements Ownership.Listener, PeerClient {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** One event can wake every suspended task, and running them all would outlast the lease. */
  private static final long MAX_DRAIN_NANOS = Duration.ofMillis(5).toNanos();

  /** A replica that keeps missing is racing with writes, so the owner answers instead. */
  private static final int MAX_REPLICA_SUSPENSIONS = 3;

  final Instance instance;
  final Ownership ownership;
  final NamespaceReader reader;
  final NamespaceWriter writer;
  final PendingRecords records;
  final Outcomes outcomes;
  final AuditLog auditLog;
  final SubtreeWatches watches;

  /** The undecided cross-partition renames that this instance drives. */
  final Map<RenameId, Rename> undecidedRenames = new HashMap<>();

  private final Forwarder forwarder;
  private final Deque<Task<?>> ready = new ArrayDeque<>();
  private final Set<Task<?>> suspended = new LinkedHashSet<>();
  private final WaitList leaseWaiters = new WaitList();
  private int awaitingCommitCount;
  private boolean drainScheduled;
  private boolean backlogged;
  private boolean partitionStopped;

  public Driver(Instance instance, AuditLog auditLog) {
    this.instance = instance;
    this.auditLog = auditLog;
    this.ownership = new Ownership(instance, this);
    this.reader =
        new NamespaceReader(instance, ownership, new CacheLoader(this, instance, ownership));
    this.records = new PendingRecords(this, instance);
    this.writer = new NamespaceWriter(instance, records);
    this.outcomes = new Outcomes(instance);
    this.watches = new SubtreeWatches(instance.loop, this);
    this.forwarder = new Forwarder(instance, ownership);
  }

  public void start() {
    forwarder.start();

    instance.loop.scheduleRepeating(TIMEOUT_CHECK_INTERVAL, this::expireTasks);
    instance.loop.scheduleRepeating(
        outcomes.getSweepInterval(), () -> ownership.forEachServing(outcomes::expireIdle));
  }

  public Ownership getOwnership() {
    return ownership;
  }

  /** Returns the number of tasks that are suspended or wait for a commit. */
  public int getPendingCount() {
    return suspended.size() + awaitingCommitCount;
  }

  /** Returns whether woken tasks are waiting for the next loop iteration. */
  public boolean isBacklogged() {
    return backlogged;
  }

  /** Executes or relays one attempt of a client's operation. */
  public void submit(
      ClientRequest request, Principal principal, Consumer<ClientReply.Builder> responder) {
    ClientTask task;
    try {
      task = ClientTask.create(new ClientCall(this, request, principal, responder));
    } catch (OperationException e) {
      responder.accept(ClientReply.newBuilder().setStatus(e.status).setMessage(e.detail));
      return;
    }
    instance.clock.observeClient(request.getObservedMicros());
    runNow(task);
  }

  /** Executes or forwards a peer's request. */
  public void submit(PartitionRequest request, Consumer<PartitionReply.Builder> responder) {
    runNow(PeerTask.create(this, request, responder));
  }

  @Override
  public void call(PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback) {
    enqueue(
        PeerTask.create(
            this, request.setTimeoutMillis((int) PeerTask.TIMEOUT.toMillis()).build(), callback));
  }

  public void onLeaseValid() {
    leaseWaiters.wakeAll();
  }

  @Override
  public void onAcquire(OwnedPartition partition, List<PendingRecord> loaded) {
    loaded.forEach(record -> records.track(partition, record, 0));
  }

  @Override
  public void onStopServing() {
    partitionStopped = true;
    scheduleDrain();
  }

  /** Runs the woken tasks. Called before new work, which could take away what they waited for. */
  public void drain() {
    if (!partitionStopped && ready.isEmpty()) {
      return;
    }
    long endNanos = instance.loop.getMonotonicNanos() + MAX_DRAIN_NANOS;
    while (partitionStopped || (!backlogged && !ready.isEmpty())) {
      if (partitionStopped) {
        restartStoppedTasks();
      } else if (instance.loop.getMonotonicNanos() - endNanos > 0) {
        backlogged = true;
        // A timer, unlike a task, lets the loop read its sockets first.
        instance.loop.schedule(
            Duration.ofNanos(1),
            () -> {
              backlogged = false;
              drain();
            });
      } else {
        Task<?> task = ready.removeFirst();
        task.queued = false;
        run(task);
      }
    }
  }

  void enqueue(Task<?> task) {
    if (!task.queued) {
      task.queued = true;
      ready.add(task);
      scheduleDrain();
    }
  }

  private void runNow(Task<?> task) {
    drain();
    run(task);
  }

  private void scheduleDrain() {
    if (!drainScheduled) {
      drainScheduled = true;
      instance.loop.execute(
          () -> {
            drain();
            drainScheduled = false;
          });
    }
  }

  private void restartStoppedTasks() {
    partitionStopped = false;
    watches.closeStopped();
    for (Task<?> task : suspended) {
      if (task.boundPartition != null && !task.boundPartition.isServing()) {
        task.unbind();
        enqueue(task);
      }
    }
  }

  private <R> void run(Task<R> task) {
    if (task.finished) {
      return;
    }
    OwnedPartition partition = ownership.getServing(task.partitionIndex);
    if (partition != task.boundPartition) {
      task.unbind();
      task.boundPartition = partition;
    }
    if (partition == null && !canRunOnReplica(task)) {
      route(task);
    } else if (instance.options.strictLease() && !task.leaseConfirmed) {
      Waiter waiter = task.createWaiter();
      instance.lease.confirm(
          () -> {
            task.leaseConfirmed = true;
            waiter.wake();
          });
      park(task);
    } else if (!instance.hasValidLease()) {
      leaseWaiters.add(task.createWaiter());
      park(task);
    } else {
      // Only this thread changes the cache, so the run sees it as of the lease check (L1).
      execute(task);
    }
  }

  private boolean canRunOnReplica(Task<?> task) {
    return instance.isReadReplica(task.partitionIndex)
        && task.isReplicaRead()
        && task.suspensionCount < MAX_REPLICA_SUSPENSIONS
        && ownership.getOwned(task.partitionIndex) == null;
  }

  private <R> void route(Task<R> task) {
    String address = ownership.findOwnerAddress(task.partitionIndex);
    if (address == null) {
      ownership.awaitRoute(task.partitionIndex, task.createWaiter());
      park(task);
    } else {
      finish(task);
      forwarder.forward(task, address);
    }
  }

  private <R> void execute(Task<R> task) {
    reader.beginRun();
    task.requiredSequence = 0;
    R result;
    try {
      result = task.execute();
    } catch (OperationException e) {
      result = task.createError(e.status, e.detail);
    } catch (Suspension _) {
      task.recordWorkingSet(reader.getUsedDirectories());
      park(task);
      return;
    }
    OwnedPartition partition = task.boundPartition;
    finish(task);
    if (partition == null || task.requiredSequence <= partition.getLog().getDurableSequence()) {
      respond(task, result);
    } else {
      respondWhenDurable(task, result, partition.getLog());
    }
  }

  private <R> void respondWhenDurable(Task<R> task, R result, CommitLog log) {
    log.endOperation();
    if (!task.isDeferrable()) {
      log.flush(task.requiredSequence);
    }
    if (isFull(task)) {
      refuse(task, Status.UNAVAILABLE, "too many operations wait for the store");
      return;
    }
    awaitingCommitCount++;
    log.awaitDurable(
        task.requiredSequence,
        durable -> {
          awaitingCommitCount--;
          if (durable) {
            respond(task, result);
          } else {
            // Deferred: the partition is being released, and the responder may be a local task.
            instance.loop.execute(
                () -> refuse(task, Status.UNAVAILABLE, "the partition changed owner"));
          }
        });
  }

  private <R> void respond(Task<R> task, R result) {
    if (instance.options.strictLease()) {
      long dropCount = ownership.getAbandonCount();
      instance.lease.confirm(
          () ->
              task.responder.accept(
                  ownership.getAbandonCount() == dropCount
                      ? result
                      : task.createError(
                          Status.UNAVAILABLE, "the instance may have been expelled")));
    } else {
      task.responder.accept(result);
    }
  }

  /**
   * Mutations are refused at the configured bound, and reads at twice that. The rest is reserved
   * for peers: two instances full of client requests would otherwise refuse each other's fetches
   * forever.
   */
  private boolean isFull(Task<?> task) {
    int factor = task instanceof ClientTask ? 2 : 3;
    return getPendingCount() >= factor * instance.options.maxPendingOperations();
  }

  private void park(Task<?> task) {
    task.updateDeadline();
    if (task.suspensionCount++ == 0) {
      boolean full = isFull(task);
      suspended.add(task);
      if (full) {
        finish(task);
        refuse(task, Status.OVERLOADED, "too many operations are waiting");
      }
    }
  }

  private void finish(Task<?> task) {
    task.finished = true;
    task.unbind();
    if (task.suspensionCount > 0) {
      suspended.remove(task);
    }
  }

  private <R> void refuse(Task<R> task, Status status, String message) {
    task.responder.accept(task.createError(status, message));
  }

  private void expireTasks() {
    long nowNanos = instance.loop.getMonotonicNanos();
    for (Task<?> task :
        suspended.stream().filter(task -> task.deadlineNanos - nowNanos < 0).toList()) {
      finish(task);
      refuse(task, Status.UNAVAILABLE, "timed out waiting for a lease, a peer or the store");
    }
    if (instance.hasValidLease()) {
      onLeaseValid();
    }
  }
}
