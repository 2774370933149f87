package io.spatefs.s3;

import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.config.Settings;

/** Opens a {@code content.url} of the scheme s3. */
public final class S3Provider implements BlobStores.Provider {
  @Override
  public ManagedBlobStore openStore(Settings settings) {
    return new S3BlobStore(BucketOptions.fromSettings(settings));
  }
}
