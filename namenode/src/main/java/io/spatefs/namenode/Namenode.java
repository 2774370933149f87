package io.spatefs.namenode;

import io.spatefs.namenode.cache.EntryKey;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.coherence.InvalidationRelay;
import io.spatefs.namenode.frontend.Admission;
import io.spatefs.namenode.frontend.ClientConnections;
import io.spatefs.namenode.frontend.LeaseGate;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.operation.AuditLog;
import io.spatefs.namenode.operation.Driver;
import io.spatefs.namenode.ownership.HandoffSender;
import io.spatefs.namenode.ownership.Instance;
import io.spatefs.namenode.ownership.IsolationMonitor;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.warmup.JoinPreparation;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.AuthenticationException;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.Holder;
import io.spatefs.protocol.wire.Invalidation;
import io.spatefs.protocol.wire.LoadReport;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.PeerMessage;
import io.spatefs.protocol.wire.RelayedRequest;
import io.spatefs.protocol.wire.RoutingTable;
import io.spatefs.protocol.wire.Status;
import io.spatefs.store.MetadataStore;
import java.util.function.Consumer;

/**
 * One function instance: connects the network and the lease to the operation driver. All of its
 * logic runs on {@code loop} and is deterministic.
 */
public final class Namenode implements Network.Handler, Lease.Listener {
  private final LeaseGate gate;
  private final Instance instance;
  private final Driver driver;
  private final Ownership ownership;
  private final HandoffSender handoffs;
  private final InvalidationRelay relay;
  private final JoinPreparation preparation;
  private final Admission admission;
  private final ClientConnections clients;
  private final IsolationMonitor isolation;

  public Namenode(
      EventLoop loop,
      Network network,
      MetadataStore store,
      Lease lease,
      NamenodeOptions options,
      long instanceId,
      String address) {
    this(
        loop,
        network,
        store,
        lease,
        options,
        instanceId,
        address,
        AuditLog.DISABLED,
        /* prepareJoin= */ false);
  }

  Namenode(
      EventLoop loop,
      Network network,
      MetadataStore store,
      Lease lease,
      NamenodeOptions options,
      long instanceId,
      String address,
      AuditLog auditLog,
      boolean prepareJoin) {
    this.gate = new LeaseGate(loop, network, lease);
    this.instance = new Instance(loop, gate, store, lease, options, instanceId, address);
    this.driver = new Driver(instance, auditLog);
    this.ownership = driver.getOwnership();
    this.handoffs = new HandoffSender(instance, ownership);
    this.relay = new InvalidationRelay(instance.rpc, instance.id);
    this.preparation = new JoinPreparation(instance, prepareJoin);
    this.admission = new Admission(instance, driver);
    this.clients = new ClientConnections(instance);
    this.isolation = new IsolationMonitor(instance);
  }

  public void start() {
    gate.listen(instance.address, this);
    gate.start();
    driver.start();
    isolation.start();
    instance.lease.start(this);
  }

  @Override
  public void onAccept(Connection connection) {
    clients.add(connection);
  }

  @Override
  public void onClose(Connection connection) {
    clients.remove(connection);
  }

  @Override
  public void onMessage(Connection connection, Envelope envelope) {
    long callId = envelope.getCallId();
    switch (envelope.getBodyCase()) {
      case CLIENT_REQUEST ->
          onClientRequest(
              connection,
              envelope.getClientRequest(),
              reply -> {
                clients.addAdvice(connection, reply);
                connection.reply(callId, Envelope.newBuilder().setClientReply(reply));
              });
      case ROUTING_REQUEST ->
          connection.reply(
              callId,
              Envelope.newBuilder().setRoutingReply(clients.answer(envelope.getRoutingRequest())));
      case PEER ->
          onPeerMessage(
              connection,
              envelope.getPeer(),
              reply -> connection.reply(callId, Envelope.newBuilder().setPeer(reply)));
      default -> connection.close();
    }
  }

  private void onClientRequest(
      Connection connection, ClientRequest request, Consumer<ClientReply.Builder> responder) {
    Principal principal = connection.getPrincipal();
    if (request.hasActingUser()) {
      try {
        principal = principal.delegation().authorizeRequest(request);
      } catch (AuthenticationException e) {
        responder.accept(
            ClientReply.newBuilder()
                .setStatus(Status.PERMISSION_DENIED)
                .setMessage(String.valueOf(e.getMessage())));
        return;
      }
    }
    admission.admit(connection, request, principal, responder);
  }

  private void onPeerMessage(
      Connection connection, PeerMessage message, Consumer<PeerMessage.Builder> responder) {
    driver.drain();
    PeerMessage.Builder reply = PeerMessage.newBuilder();
    if (message.getRequest().getKindCase() != PartitionRequest.KindCase.KIND_NOT_SET) {
      onPartitionRequest(
          connection,
          message.getRequest(),
          result ->
              responder.accept(
                  reply.setReply(result.setTimestampMicros(instance.clock.readMicros()))));
    } else if (message.hasInvalidation()) {
      dropSharedCopies(message.getInvalidation());
      responder.accept(reply.setAcknowledgedBy(instance.id));
    } else if (message.hasGroupInvalidation()) {
      dropSharedCopies(message.getGroupInvalidation().getInvalidation());
      relay.relay(
          message.getGroupInvalidation(),
          result -> responder.accept(reply.setGroupAcknowledgement(result)));
    } else if (message.hasPing()) {
      responder.accept(reply.setPong(true));
    } else if (message.hasJoiningAddress()) {
      instance.pingPeer(
          message.getJoiningAddress(),
          JoinPreparation.CALL_TIMEOUT,
          _ -> responder.accept(reply.setPong(true)));
    } else if (message.hasProbePartition()) {
      isolation.handleProbeRequest(
          message.getProbePartition(), () -> responder.accept(reply.setPong(true)));
    } else if (message.hasHandoffRequest()
        && message.getHandoffRequest().getOwnerInstanceId() == instance.id) {
      handoffs.handle(
          message.getHandoffRequest(), result -> responder.accept(reply.setHandoffReply(result)));
    } else {
      // From a later version, or for an earlier process on this address. The caller sees a failure.
      responder.accept(reply);
    }
  }

  private void onPartitionRequest(
      Connection connection, PartitionRequest request, Consumer<PartitionReply.Builder> responder) {
    if (!request.hasRelayed()) {
      admission.admit(request, responder);
      return;
    }
    RelayedRequest relayed = request.getRelayed();
    admission.admit(
        connection,
        relayed.getRequest().toBuilder().setHopCount(request.getHopCount()).build(),
        new Principal(relayed.getUser(), relayed.getGroupsList(), relayed.getSuperuser(), false),
        reply -> responder.accept(PartitionReply.newBuilder().setClientReply(reply)));
  }

  /** A delayed invalidation may name a partition that is now owned; its cache holds no copies. */
  private void dropSharedCopies(Invalidation invalidation) {
    for (int index = 0; index < invalidation.getPartitionsCount(); index++) {
      int partition = invalidation.getPartitions(index);
      if (ownership.getOwned(partition) == null) {
        instance
            .cache
            .getPartition(partition)
            .invalidate(
                new EntryKey(
                    invalidation.getDirectoryIds(index),
                    Name.decode(invalidation.getNames(index))));
      }
    }
    for (int partition : invalidation.getWholePartitionsList()) {
      if (ownership.getOwned(partition) == null) {
        instance.cache.dropPartition(partition);
      }
    }
  }

  @Override
  public void onGenerationStart(Holder self) {
    instance.setGeneration(self);
    ownership.reconcile();
    driver.onLeaseValid();
  }

  @Override
  public void onResume() {
    instance.meter.recordLeaseLapse();
    driver.onLeaseValid();
  }

  @Override
  public void onGenerationEnd() {
    instance.meter.recordLeaseLapse();
    instance.setGeneration(null);
    for (int partition = 0; partition < instance.options.partitionCount(); partition++) {
      ownership.abandon(partition);
    }
  }

  @Override
  public void onConfirmation() {
    gate.deliverProvenMessages();
  }

  @Override
  public void onDropPartition(int partition) {
    ownership.abandon(partition);
  }

  @Override
  public void onRoutingTable(RoutingTable table) {
    RoutingView previous = instance.getRouting();
    instance.setRouting(table);
    clients.onRoutingChange();
    preparation.onRoutingChange();
    ownership.reconcile();
    ownership.queryOrphanedIntents(previous);
    if (instance.getGeneration() == null && instance.isGivenWork()) {
      instance.lease.activate();
    }
  }

  @Override
  public LoadReport.Builder collectLoadReport() {
    instance.cache.updateClock();
    return isolation
        .addFindings(instance.meter.collectReport())
        .setPreparing(!preparation.isFinished())
        .setConnectionCount(clients.getCount())
        .setPendingOperationCount(
            driver.getPendingCount() + admission.getQueuedCount() + gate.getHeldCount())
        .setHeldRequestCount(gate.getTotalHeldClientRequestCount())
        .setHeldPeerMessageCount(gate.getTotalHeldPeerMessageCount())
        .setUnservedPartitionCount(ownership.countUnservedPartitions())
        .setOwnedPartitionCount(ownership.getOwnedCount())
        .setCacheBytes(instance.cache.getByteCount() + instance.sharers.getByteCount())
        .setCacheEntryCount(instance.cache.getEntryCount());
  }
}
