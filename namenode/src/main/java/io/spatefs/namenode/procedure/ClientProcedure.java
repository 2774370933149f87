package io.spatefs.namenode.procedure;

import io.spatefs.namenode.coherence.LockHolder;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.namenode.txn.Procedure;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.CacheRequest;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.RelayedRequest;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a client's operation. As it is, it serves those that may run twice. */
class ClientProcedure implements Procedure<ClientReply.Builder> {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Operation<ClientReply.Builder> operation;
  private final Principal principal;
  private ClientRequest request;
  private Consumer<ClientReply.Builder> responder;

  ClientProcedure(
      Operation<ClientReply.Builder> operation,
      ClientRequest request,
      Principal principal,
      Consumer<ClientReply.Builder> responder) {
    this.operation = operation;
    this.request = request;
    this.principal = principal;
    this.responder = responder;
  }

  final ClientRequest getRequest() {
    return request;
  }

  final Principal getPrincipal() {
    return principal;
  }

  /** Answers the attempt of {@code retry} from now on, and lets that answer the present one. */
  final void exchangeAttempts(ClientProcedure retry) {
    Consumer<ClientReply.Builder> superseded = responder;
    responder = retry.responder;
    request = request.toBuilder().setAttempt(retry.request.getAttempt()).build();
    retry.responder = superseded;
  }

  @Override
  public ClientReply.Builder run(OwnerTransaction transaction) {
    ClientReply.Builder reply = runOperation(transaction);
    GrantSelector selector = createGrantSelector(transaction);
    if (selector != null) {
      selector.offerReads(reply);
    }
    return reply;
  }

  /** Returns a final error as a reply, without the writes of the run. */
  final ClientReply.Builder runOperation(OwnerTransaction transaction) {
    try {
      ClientReply.Builder reply = operation.run(transaction);
      // The commit checks this too, but its error would not be stored as the outcome (E2).
      transaction.requireCommittableSize();
      return reply;
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.getStatus())) {
        // A refusal is not an outcome, so it must not be stored.
        throw e;
      }
      transaction.rollBack();
      return e.toReply();
    }
  }

  /** Starts the grant of this run. Returns null if the attempt cannot get one. */
  final @Nullable GrantSelector createGrantSelector(OwnerTransaction transaction) {
    return responder instanceof GrantIssuer issuer && transaction.findPartition() != null
        ? new GrantSelector(transaction, request, principal, issuer.beginGrant())
        : null;
  }

  @Override
  public final CacheRequest getCacheRequest() {
    return request.getCache();
  }

  @Override
  public RequestClass getRequestClass() {
    return RequestClass.CLIENT_READ;
  }

  @Override
  public final boolean isBackground() {
    return ClientRequests.isBackground(request);
  }

  @Override
  public final boolean isScan() {
    return request.hasScan();
  }

  @Override
  public final boolean isReplicaRead() {
    return operation.isReplicaRead();
  }

  @Override
  public final int getPartitionIndex() {
    return request.getPartition();
  }

  @Override
  public final long getPriority() {
    return LockHolder.computePriority(
        request.getTimestampMicros(), request.getSessionId() + request.getSequence());
  }

  @Override
  public final Duration getTimeout() {
    return TIMEOUT;
  }

  @Override
  public ClientReply.Builder createError(OperationException error) {
    return error.toReply();
  }

  @Override
  public void respond(ClientReply.Builder reply) {
    responder.accept(reply);
  }

  @Override
  public final PartitionRequest.Builder encodeRequest() {
    return PartitionRequest.newBuilder()
        .setHopCount(Math.max(0, request.getHopCount()))
        .setRelayed(
            RelayedRequest.newBuilder()
                .setRequest(request)
                .setUser(principal.user())
                .addAllGroups(principal.groups())
                .setSuperuser(principal.superuser()));
  }

  @Override
  public final ClientReply.Builder decodeReply(PartitionReply reply, long routingVersion) {
    return reply.getClientReply().toBuilder().setRoutingVersion(routingVersion);
  }
}
