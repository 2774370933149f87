package io.spatefs.cli.training;

import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.store.InMemoryStore;
import io.spatefs.store.MetadataStore;
import io.spatefs.store.server.StoreBackend;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves an {@link InMemoryStore} as one shard, so that namenodes run their real store client. */
final class InMemoryBackend implements StoreBackend {
  private final InMemoryStore store = new InMemoryStore();
  private final ShardRoute route;

  InMemoryBackend(String address, int partitionCount) {
    route =
        ShardRoute.newBuilder()
            .setEndPartition(partitionCount)
            .setLeader(address)
            .addReplicas(address)
            .build();
  }

  @Override
  public int getPartitionCount() {
    return route.getEndPartition();
  }

  @Override
  public void executeOperation(
      StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    StoreResult.Builder result = StoreResult.newBuilder();
    int partition = operation.getPartition();
    callback.accept(
        switch (operation.getKindCase()) {
          case COMMIT ->
              result.setDurable(
                  store.applyCommit(operation.getCommit()) == MetadataStore.CommitResult.DURABLE);
          case READ -> result.setRows(store.readRows(operation.getRead()));
          case CLAIM ->
              result.setState(
                  store.applyClaim(
                      partition,
                      operation.getClaim().getExpectedEpoch(),
                      operation.getClaim().getClaimant()));
          default -> result.setState(store.getState(partition));
        });
  }

  @Override
  public ShardRoute getRoute(int partition) {
    return route;
  }

  @Override
  public void handleAdminRequest(
      StoreAdminRequest request, Consumer<StoreNodeStatus.Builder> responder) {
    responder.accept(StoreNodeStatus.newBuilder());
  }
}
