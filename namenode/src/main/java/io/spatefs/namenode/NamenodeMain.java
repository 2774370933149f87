package io.spatefs.namenode;

import io.spatefs.namenode.lease.CoordinatorLease;
import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.ownership.Ownership;
import io.spatefs.namenode.procedure.AuditLog;
import io.spatefs.namenode.warmup.WarmUp;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.store.MetadataStore;
import io.spatefs.store.RemoteStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The entry point that the invoker starts. It avoids the command line parser to start sooner. */
public final class NamenodeMain {
  private NamenodeMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("usage: NamenodeMain CONFIG_FILE INSTANCE_ID HOST:PORT");
      System.exit(2);
    }
    try {
      start(Settings.load(Path.of(arguments[0])), Long.parseLong(arguments[1]), arguments[2]);
    } catch (IOException | RuntimeException e) {
      System.err.println("cannot start the namenode: " + e);
      System.exit(1);
    }
  }

  /** Starts a namenode that listens on {@code address} until the returned runtime is closed. */
  public static NettyRuntime start(Settings settings, long instanceId, String address)
      throws IOException {
    CompletableFuture<?> warmUp = CompletableFuture.supplyAsync(WarmUp::runOperations);
    NamenodeOptions options = NamenodeOptions.from(settings);
    NettyRuntime runtime = NettyRuntime.createServer(settings);
    AuditLog auditLog =
        settings.isSet(Setting.AUDIT_DIRECTORY)
            ? new AuditFile(runtime, settings.getPath(Setting.AUDIT_DIRECTORY), instanceId)
            : AuditLog.DISABLED;

    runtime.runAndWait(
        () -> {
          MetadataStore store = new RemoteStore(runtime, runtime, settings);
          Lease lease = new CoordinatorLease(runtime, runtime, settings, instanceId, address);
          new Namenode(
                  runtime,
                  runtime,
                  store,
                  lease,
                  options,
                  instanceId,
                  address,
                  () -> (ClusterSecret) runtime.getCredentials(),
                  auditLog,
                  line ->
                      LoggerFactory.getLogger(Ownership.class)
                          .info("Instance {}: {}", instanceId, line),
                  /* prepareJoin= */ true)
              .start();
          // Blocking the loop holds back the first renewal, and with it any partition.
          warmUp.join();
        });
    return runtime;
  }
}
