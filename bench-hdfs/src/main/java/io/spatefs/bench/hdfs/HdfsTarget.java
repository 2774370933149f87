package io.spatefs.bench.hdfs;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.ClientLoop;
import io.spatefs.bench.target.Operation;
import io.spatefs.bench.target.Result;
import io.spatefs.bench.target.ServerSample;
import io.spatefs.bench.target.Session;
import io.spatefs.bench.target.SpateTarget;
import io.spatefs.bench.target.Target;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.VersionInfo;

/** Drives an {@link HdfsCluster} as an ordinary user. Each blocking call has a virtual thread. */
final class HdfsTarget implements Target {
  private static final int CONNECTIONS_PER_LOOP = 2;
  private static final int MAX_START_ATTEMPTS = 100;

  private final HdfsCluster cluster;
  private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
  private final List<NettyRuntime> loops = new ArrayList<>();

  HdfsTarget(HdfsCluster cluster) throws IOException {
    this.cluster = cluster;
    try (HdfsConnection superuser =
        new HdfsConnection(cluster.getNameNodeAddress(), UserGroupInformation.getCurrentUser())) {
      // The NameNode accepts calls a moment before it serves them.
      for (int attempt = 1; ; attempt++) {
        Result result =
            superuser.execute(Operation.withMode(OperationKind.SETATTR, SpatePath.ROOT, 01777));
        if (result.status() == Status.OK) {
          break;
        }
        if (attempt == MAX_START_ATTEMPTS) {
          throw new IOException("cannot make the root writable: " + result.describeStatus());
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    }
  }

  @Override
  public ClientLoop openLoop() {
    // Only the runtime's event loop is used, so its credentials do not matter.
    NettyRuntime loop = NettyRuntime.createClient(Settings.DEFAULTS, ClusterSecret.generate());
    loops.add(loop);
    Iterator<Session> shared =
        Iterators.cycle(
            Stream.generate(() -> openSession(loop)).limit(CONNECTIONS_PER_LOOP).toList());
    return new ClientLoop(
        loop,
        (operation, callback) -> shared.next().execute(operation, callback),
        kind -> openSession(loop));
  }

  @Override
  public ServerSample sampleServers() {
    return cluster.sampleServers();
  }

  @Override
  public Map<String, Object> measureConditions() {
    return Map.of("target", "hdfs " + VersionInfo.getVersion(), "user", SpateTarget.DEFAULT_USER);
  }

  @Override
  public void close() {
    callers.shutdownNow();
    loops.forEach(NettyRuntime::close);
  }

  private Session openSession(EventLoop loop) {
    // Hadoop shares a connection among proxies with the same user object, so each gets a new one.
    HdfsConnection connection =
        new HdfsConnection(
            cluster.getNameNodeAddress(),
            UserGroupInformation.createRemoteUser(SpateTarget.DEFAULT_USER));
    return new Session() {
      @Override
      public void execute(Operation operation, Consumer<Result> callback) {
        callers.execute(
            () -> {
              Result result = connection.execute(operation);
              loop.execute(() -> callback.accept(result));
            });
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }
}
