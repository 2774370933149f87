package io.spatefs.store;

import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreMessage;
import io.spatefs.protocol.wire.StoreNodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Sends admin requests to store nodes, and discovers nodes from their replies. Thread-safe. */
public final class StatusPoller {
  private final EventLoop loop;
  private final RpcClient client;
  private final Duration timeout;

  public StatusPoller(EventLoop loop, Network network, Duration timeout) {
    this.loop = loop;
    this.client = new RpcClient(loop, network);
    this.timeout = timeout;
  }

  /** The result is empty if the node does not answer within the timeout. */
  public CompletableFuture<Optional<StoreNodeStatus>> sendRequest(
      String address, StoreAdminRequest request) {
    var future = new CompletableFuture<Optional<StoreNodeStatus>>();
    Envelope.Builder envelope =
        Envelope.newBuilder().setStore(StoreMessage.newBuilder().setAdminRequest(request));
    loop.execute(
        () ->
            client.call(
                address,
                envelope,
                timeout,
                reply -> {
                  if (reply == null) {
                    client.disconnect(address);
                  }
                  future.complete(
                      Optional.ofNullable(reply)
                          .map(Envelope::getStore)
                          .filter(StoreMessage::hasStatus)
                          .map(StoreMessage::getStatus));
                }));
    return future;
  }

  /** See {@link RpcClient#findRefusalByAll}. Runs on the loop. */
  Optional<String> findRefusalByAll(List<String> addresses) {
    return client.findRefusalByAll(addresses);
  }

  /** Sends {@code request} to {@code seedAddresses} and to every member that they name. Blocks. */
  public StoreStatus pollNodes(Collection<String> seedAddresses, StoreAdminRequest request) {
    Map<String, CompletableFuture<Optional<StoreNodeStatus>>> replies = new ConcurrentHashMap<>();
    seedAddresses.forEach(address -> pollNode(address, request, replies));
    Map<String, StoreNodeStatus> nodes = new TreeMap<>();
    Set<String> unreachableAddresses = new TreeSet<>();
    while (nodes.size() + unreachableAddresses.size() < replies.size()) {
      replies.forEach(
          (address, reply) ->
              reply
                  .join()
                  .ifPresentOrElse(
                      node -> nodes.put(address, node), () -> unreachableAddresses.add(address)));
    }
    return StoreStatus.fromNodes(nodes, List.copyOf(unreachableAddresses));
  }

  /** Adds the members that a reply names to {@code replies} before it completes that reply. */
  private void pollNode(
      String address,
      StoreAdminRequest request,
      Map<String, CompletableFuture<Optional<StoreNodeStatus>>> replies) {
    var future = new CompletableFuture<Optional<StoreNodeStatus>>();
    if (replies.putIfAbsent(address, future) == null) {
      sendRequest(address, request)
          .thenAccept(
              reply -> {
                reply.stream()
                    .flatMap(node -> node.getReplicasList().stream())
                    .flatMap(
                        replica ->
                            Stream.concat(
                                ShardView.listVoters(replica).stream(),
                                ShardView.findJoiningMember(replica).stream()))
                    .forEach(member -> pollNode(member.getAddress(), request, replies));
                reply.ifPresent(
                    node ->
                        node.getPeerAddressesList()
                            .forEach(peer -> pollNode(peer, request, replies)));
                future.complete(reply);
              });
    }
  }
}
