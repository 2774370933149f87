package io.spatefs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import io.spatefs.namenode.cache.MetadataCache;
import io.spatefs.namenode.coherence.Invalidator;
import io.spatefs.namenode.coherence.SharerRegistry;
import io.spatefs.namenode.commit.HybridClock;
import io.spatefs.namenode.exec.OperationExecutor;
import io.spatefs.namenode.grant.GrantRegistry;
import io.spatefs.namenode.health.PeerHealth;
import io.spatefs.namenode.instance.Environment;
import io.spatefs.namenode.instance.FleetView;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.load.LoadMeter;
import io.spatefs.namenode.load.MonitoredStore;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.namenode.txn.OwnerTransaction;
import io.spatefs.namenode.txn.Procedure;
import io.spatefs.namenode.wait.LoopScheduler;
import io.spatefs.namenode.wait.WaitList;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.runtime.RpcClient;
import io.spatefs.protocol.runtime.VirtualTimeLoop;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.store.InMemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Runs scripted procedures on a read replica, which needs no store and no peer. */
class OperationExecutorTest {
  private final VirtualTimeLoop loop = new VirtualTimeLoop();

  @Test
  void taskThatIsWoundedInTheRunQueueWaitsForItsDelay() {
    OperationExecutor executor = createExecutor();
    List<OwnerTransaction> runs = new ArrayList<>();
    WaitList event = new WaitList();
    executor.submit(
        createProcedure(
            transaction -> {
              runs.add(transaction);
              return transaction.suspendOn(event);
            }));

    event.wakeAll();
    runs.getFirst().wound();

    assertThat(loop.runUntil(() -> runs.size() > 1, Duration.ofMillis(1).toNanos())).isFalse();
    assertThat(loop.runUntil(() -> runs.size() > 1, Duration.ofMillis(20).toNanos())).isTrue();
  }

  private OperationExecutor createExecutor() {
    NamenodeOptions options = NamenodeOptions.from(Settings.DEFAULTS);
    RpcClient rpc = new RpcClient(loop, createStub(Network.class, Map.of()));
    PeerHealth health = new PeerHealth(loop, rpc, () -> {});
    Lease lease = createStub(Lease.class, Map.of());
    LoadMeter meter = new LoadMeter(options.partitionCount());
    return new Components(
            new Environment(
                loop,
                new LoopScheduler(loop),
                rpc,
                health,
                new MonitoredStore(new InMemoryStore().createView(loop)),
                lease,
                options,
                new HybridClock(loop::getWallClockMicros),
                meter),
            createStub(FleetView.class, Map.of("hasValidLease", true, "isReadReplica", true)),
            new MetadataCache(loop, options.partitionCount(), 0, options.nameScanSize()),
            new SharerRegistry(
                loop, new Invalidator(loop, rpc, health, lease, 1, _ -> true, 0), meter, 0),
            new GrantRegistry(loop, lease, meter, 0),
            ClusterSecret::generate,
            AuditLog.DISABLED,
            _ -> {})
        .executor;
  }

  /** Returns a read whose every run throws the result of {@code body}. */
  private static Procedure<?> createProcedure(Function<OwnerTransaction, RuntimeException> body) {
    return Reflection.newProxy(
        Procedure.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "run" -> throw body.apply((OwnerTransaction) arguments[0]);
              case "isReplicaRead" -> true;
              case "getTimeout" -> Duration.ofSeconds(2);
              default -> Defaults.defaultValue(method.getReturnType());
            });
  }

  /** Methods whose names are not in {@code results} return zero, false or null. */
  private static <T> T createStub(Class<T> type, Map<String, Object> results) {
    return Reflection.newProxy(
        type,
        (_, method, _) ->
            results.getOrDefault(method.getName(), Defaults.defaultValue(method.getReturnType())));
  }
}
