package io.spatefs.namenode;

import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.cache.PathMemo;
import io.spatefs.namenode.coherence.SharerRegistry;
import io.spatefs.namenode.exec.OperationExecutor;
import io.spatefs.namenode.grant.GrantRegistry;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.ops.Operations;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.ownership.TimeRepairWatch;
import io.spatefs.namenode.partition.OwnedPartition;
import io.spatefs.namenode.peer.PeerClient;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.namenode.procedure.Procedures;
import io.spatefs.namenode.procedure.RemovalRequests;
import io.spatefs.namenode.removal.Reclaimer;
import io.spatefs.namenode.removal.SubtreeWatches;
import io.spatefs.namenode.resolve.BaseFilters;
import io.spatefs.namenode.resolve.CacheLoader;
import io.spatefs.namenode.resolve.InodeSnapshots;
import io.spatefs.namenode.resolve.PathPrefetcher;
import io.spatefs.namenode.resolve.Resolver;
import io.spatefs.namenode.resolve.StoreReader;
import io.spatefs.namenode.twophase.PrepareLimiter;
import io.spatefs.namenode.twophase.TransactionCoordinator;
import io.spatefs.namenode.twophase.TransactionParticipant;
import io.spatefs.namenode.txn.DirectorySplitter;
import io.spatefs.namenode.txn.FragmentTimes;
import io.spatefs.namenode.txn.ListingScheduler;
import io.spatefs.namenode.txn.TransactionServices;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PendingRecord;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Builds the layers that run a namenode's operations, and connects the lower ones to the upper. */
final class Components implements PeerClient, Ownership.Listener {
  final Ownership ownership;
  final TransactionParticipant participant;
  final Procedures procedures;
  final OperationExecutor executor;
  final TimeRepairWatch repairWatch;
  private final TransactionCoordinator coordinator;
  private final Reclaimer reclaimer;

  Components(
      Environment environment,
      FleetView fleet,
      MetadataCache cache,
      SharerRegistry sharers,
      GrantRegistry grants,
      Supplier<ClusterSecret> secret,
      AuditLog auditLog,
      Consumer<String> logSink) {
    EventLoop loop = environment.loop();
    ownership = new Ownership(environment, fleet, cache, sharers, grants, this, logSink);
    coordinator = new TransactionCoordinator(loop, this);
    participant = new TransactionParticipant(environment, this, Operations::decodeIntent);
    reclaimer = new Reclaimer(this, loop);
    StoreReader storeReader = new StoreReader(environment, ownership);
    PathPrefetcher prefetcher = new PathPrefetcher(environment, fleet, cache, ownership, this);
    Resolver resolver =
        new Resolver(
            cache,
            new PathMemo(cache, environment.options().cacheBytes()),
            ownership,
            new CacheLoader(environment, fleet, ownership, storeReader, this, prefetcher),
            new InodeSnapshots(environment, fleet, ownership, cache, this),
            new BaseFilters(loop, this),
            environment.loop());
    TransactionServices services =
        new TransactionServices(
            environment,
            resolver,
            storeReader,
            this,
            RemovalRequests::answerInline,
            coordinator,
            new PrepareLimiter(
                environment.options().maxPendingOperations(),
                () -> fleet.getRouting().getTable().getInstancesCount()),
            new SubtreeWatches(loop, this),
            new DirectorySplitter(environment, storeReader, this),
            new FragmentTimes(loop, this),
            new ListingScheduler(),
            TransactionServices.createRowCache());
    procedures =
        new Procedures(
            services,
            ownership,
            participant,
            reclaimer,
            grants.getSessions(),
            fleet.getInstanceId(),
            secret,
            auditLog);
    repairWatch = new TimeRepairWatch(environment);
    executor = new OperationExecutor(services, fleet, ownership);
  }

  void start() {
    executor.start();
    procedures.startExpiry();
  }

  @Override
  public void call(PartitionRequest.Builder request, Consumer<PartitionReply.Builder> callback) {
    executor.submitLater(
        procedures.createProcedure(
            request.setTimeoutMillis((int) TIMEOUT.toMillis()).build(), callback));
  }

  @Override
  public void onRecord(OwnedPartition partition, PendingRecord record, long sequence) {
    switch (record.getRecordCase()) {
      case INTENT -> participant.recoverIntent(partition, record);
      case DECISION -> coordinator.trackDecision(partition, record, sequence);
      case RECLAMATION -> reclaimer.trackReclamation(partition, record, sequence);
      case RECORD_NOT_SET ->
          throw new IllegalStateException(
              "partition " + partition.getIndex() + " has a pending record of a later release");
    }
  }

  @Override
  public void onStopServing() {
    executor.onStopServing();
  }
}
