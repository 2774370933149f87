package io.spatefs.admin.content;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.BlobStores;
import io.spatefs.client.content.ClusterMarker;
import io.spatefs.client.content.ContentException;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.ManagedBlobStore;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.store.StoreCut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The directory or bucket of a cluster, which needs none as long as it has no blobs. */
public final class ContentStore {
  private final boolean configured;
  private final ManagedBlobStore store;

  /** Lazy, so that a command that uses no blob works while a bucket is unreachable. */
  private final Supplier<Boolean> present = Suppliers.memoize(this::checkPresence);

  public ContentStore(Settings settings) {
    configured = BlobStores.isConfigured(settings);
    store = configured ? BlobStores.openStore(settings) : new DirectoryBlobStore(Path.of(""));
  }

  private boolean checkPresence() {
    try {
      if (configured && store.isInitialized()) {
        // It refuses a directory whose blobs have been migrated.
        store.requireInitialized();
      }
      return configured && store.hasLayout();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Throws {@link IllegalStateException} if the store is not configured, mounted or prepared. */
  public ManagedBlobStore getBlobStore() {
    checkState(
        configured, "content.directory is not set; set it or content.url, or pass --metadata-only");
    checkState(
        present.get(),
        "%s is not prepared for blobs: mount it or correct the setting, run 'spate collector --init' if it is new, or pass --metadata-only",
        store.describeLocation());
    return store;
  }

  /** Returns a store that can open {@code extent}. An adopted source needs none. */
  public BlobStore getBlobStore(Extent extent) {
    return ExtentMap.isExternal(extent) ? store : getBlobStore();
  }

  /**
   * Throws an unchecked exception if {@code failure} of one blob is that of the whole store. A scan
   * would otherwise wait for the timeouts of every blob, and report each as unreadable.
   */
  public void requireReachable(IOException failure) {
    if (!(failure instanceof ContentException)) {
      try {
        store.readClusterMarker();
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot read " + store.describeLocation() + ": " + e.getMessage(), e);
      }
    }
  }

  /** Returns a text that a copy of the store does not share, or an empty one if it is absent. */
  public String readIdentity() throws IOException {
    return present.get() && store.isInitialized() ? store.readIdentity() : "";
  }

  /** Returns null if the store is absent. */
  public @Nullable ClusterMarker findClusterMarker() throws IOException {
    return present.get() ? store.readClusterMarker() : null;
  }

  /** Throws if the store is present, and does not belong to the cluster of {@code cut}. */
  public void requireCluster(StoreCut cut) {
    try {
      if (present.get()) {
        store.readClusterMarker().requireCluster(new CutRows(cut).readClusterIdentity());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
