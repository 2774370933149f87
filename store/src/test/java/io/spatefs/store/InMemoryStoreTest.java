package io.spatefs.store;

import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.transport.NettyRuntime;
import org.junit.jupiter.api.AutoClose;

class InMemoryStoreTest extends MetadataStoreConformance {
  @AutoClose
  private final NettyRuntime loop =
      NettyRuntime.createClient(Settings.DEFAULTS, ClusterSecret.generate());

  private final BlockingStore store = new BlockingStore(loop, new InMemoryStore().createView(loop));

  @Override
  protected BlockingStore getStore() {
    return store;
  }
}
