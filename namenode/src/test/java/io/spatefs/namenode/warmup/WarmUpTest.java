package io.spatefs.namenode.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void everyOperationSucceeds() throws Exception {
    try (NettyRuntime loop =
        NettyRuntime.createClient(Settings.DEFAULTS, ClusterSecret.generate())) {
      var statuses = new CompletableFuture<List<Status>>();
      WarmUp.start(loop, statuses::complete);
      assertThat(statuses.get(1, TimeUnit.MINUTES)).hasSize(32).containsOnly(Status.OK);
    }
  }
}
