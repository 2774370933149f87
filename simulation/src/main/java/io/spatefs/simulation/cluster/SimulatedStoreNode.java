package io.spatefs.simulation.cluster;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.ShardRoute;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import io.spatefs.simulation.runtime.SimulatedStore;
import io.spatefs.store.MetadataStore;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.server.StoreBackend;
import io.spatefs.store.server.StoreServer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The backend of a production {@link StoreServer}, over the {@link SimulatedStore}. Each shard's
 * first replica always leads, and the others serve only reads.
 */
final class SimulatedStoreNode implements StoreBackend {
  private final MetadataStore store;
  private final ShardLayout layout;
  private final List<String> addresses;
  private final String address;

  SimulatedStoreNode(MetadataStore store, Settings settings, String address) {
    this.store = store;
    this.address = address;
    layout = ShardLayout.fromSettings(settings);
    addresses = settings.getAddresses(Setting.STORE_ADDRESSES);
  }

  @Override
  public int getPartitionCount() {
    return layout.partitionCount();
  }

  @Override
  public void executeOperation(
      StoreOperation operation, Consumer<StoreResult.@Nullable Builder> callback) {
    int partition = operation.getPartition();
    StoreResult.Builder result = StoreResult.newBuilder();
    Consumer<PartitionState> stateCallback = state -> callback.accept(result.setState(state));
    if (operation.hasReadState()) {
      store.readState(partition, stateCallback);
    } else if (operation.hasRead()) {
      store.read(operation.getRead(), rows -> callback.accept(result.setRows(rows)));
    } else if (!getRoute(partition).getLeader().equals(address)) {
      callback.accept(null);
    } else if (operation.hasClaim()) {
      StoreOperation.Claim claim = operation.getClaim();
      store.claim(partition, claim.getExpectedEpoch(), claim.getClaimant(), stateCallback);
    } else {
      store.commit(
          operation.getCommit(),
          outcome ->
              callback.accept(result.setDurable(outcome == MetadataStore.CommitResult.DURABLE)));
    }
  }

  @Override
  public ShardRoute getRoute(int partition) {
    int shard = layout.getShard(partition);
    List<String> replicas = layout.selectInitialReplicas(shard, addresses);
    return layout
        .createRoute(shard)
        .setLeader(replicas.getFirst())
        .addAllReplicas(replicas)
        .build();
  }

  @Override
  public void handleAdminRequest(
      StoreAdminRequest request, Consumer<StoreNodeStatus.Builder> responder) {
    throw new UnsupportedOperationException("a simulated store node has no status");
  }
}
