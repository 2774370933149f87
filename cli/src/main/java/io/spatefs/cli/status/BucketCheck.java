package io.spatefs.cli.status;

import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Reports a {@code content.url} that this machine cannot use. No server has credentials for it. */
final class BucketCheck {
  private BucketCheck() {}

  static Supplier<List<String>> createCheck(Settings settings) {
    if (!settings.isSet(Setting.CONTENT_URL)) {
      return List::of;
    }
    ManagedBlobStore store =
        BlobStores.openStore(
            settings.with(Setting.CONTENT_S3_TIMEOUT, "5s").with(Setting.CLIENT_DEADLINE, "1s"));
    return () -> {
      try {
        store.requireInitialized();
        return List.of();
      } catch (IOException e) {
        return List.of(String.valueOf(e.getMessage()));
      }
    };
  }
}
