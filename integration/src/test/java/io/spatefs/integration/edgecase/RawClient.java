package io.spatefs.integration.edgecase;

import static org.awaitility.Awaitility.await;

import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends single attempts to chosen namenodes, which the client library never lets a caller do. */
final class RawClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Set<Status> REFUSALS =
      Set.of(Status.NOT_OWNER, Status.OVERLOADED, Status.UNAVAILABLE);

  private final Settings settings;
  private final NettyRuntime runtime;
  private final RpcClient rpc;

  RawClient(Settings settings) {
    this.settings = settings;
    runtime = NettyRuntime.createClient(settings);
    rpc = new RpcClient(runtime, runtime);
  }

  static boolean isRefusal(ClientReply reply) {
    return REFUSALS.contains(reply.getStatus());
  }

  /** Returns false for the reply that stands for a closed connection. */
  static boolean isFromServer(ClientReply reply) {
    return reply.getTimestampMicros() != 0;
  }

  /** Returns the first attempt of {@code request}, whose parent has never been renamed. */
  ClientRequest assignId(ClientRequest.Builder request) {
    RoutingReply routing = fetchRouting();
    return request
        .setPartition(
            Partitioning.hashDirectory(
                SpatePath.decode(request.getPath()).getParent(), routing.getPartitionCount()))
        .setSessionId(runtime.generateUnguessableId())
        .setSequence(1)
        .setTimestampMicros(routing.getTimestampMicros())
        .setAttempt(1)
        .build();
  }

  RoutedInstance findOwner(int partition) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> new RoutingView(fetchRouting().getTable()).getOwner(partition), Objects::nonNull);
  }

  /** A closed connection completes the future with {@code UNAVAILABLE}. */
  CompletableFuture<ClientReply> sendAttempt(String address, ClientRequest request) {
    return sendCall(address, Envelope.newBuilder().setClientRequest(request))
        .thenApply(
            reply ->
                reply == null
                    ? ClientReply.newBuilder().setStatus(Status.UNAVAILABLE).build()
                    : reply.getClientReply());
  }

  /** Sends {@code request} to its owner, and resends it until the reply is final. */
  ClientReply sendUntilFinal(ClientRequest request) {
    AtomicInteger attempt = new AtomicInteger(request.getAttempt());
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                sendAttempt(
                        findOwner(request.getPartition()).getAddress(),
                        request.toBuilder().setAttempt(attempt.getAndIncrement()).build())
                    .join(),
            reply -> !isRefusal(reply));
  }

  /** Resends {@code request} as a client does that has lost every reply so far. */
  ClientReply sendRetry(ClientRequest request) {
    return sendUntilFinal(request.toBuilder().setAttempt(1000).build());
  }

  private RoutingReply fetchRouting() {
    Envelope.Builder request =
        Envelope.newBuilder().setRoutingRequest(RoutingRequest.getDefaultInstance());
    return sendCall(settings.getAddress(Setting.COORDINATOR_ADDRESSES, 0), request)
        .join()
        .getRoutingReply();
  }

  private CompletableFuture<Envelope> sendCall(String address, Envelope.Builder request) {
    CompletableFuture<Envelope> reply = new CompletableFuture<>();
    runtime.runAndWait(() -> rpc.call(address, request, TIMEOUT, reply::complete));
    return reply;
  }

  @Override
  public void close() {
    runtime.close();
  }
}
