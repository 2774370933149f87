package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;

/**
 * A {@link BlobStore} that belongs to one cluster, with what the collector and the operator's
 * commands need. {@link BlobStores} opens one. Changing a marker and listing need the operator's
 * account or credentials.
 */
public interface ManagedBlobStore extends BlobStore {
  /** Returns the key of the setting that names this store. */
  String getSettingKey();

  /** Returns that setting's value: a path or a URL. */
  String getLocation();

  /** Returns the key and the value of the setting, for messages. */
  default String describeLocation() {
    return getSettingKey() + " " + getLocation();
  }

  /**
   * Prepares the store for blobs. Idempotent, and keeps existing blobs. Only an operator's command
   * may call it: a server that did would prepare an empty mount point.
   */
  void initialize() throws IOException;

  /** Returns whether the store has the marker that only {@link #initialize} writes. */
  boolean isInitialized() throws IOException;

  /** Throws unless the store {@linkplain #isInitialized is initialized}. */
  void requireInitialized() throws IOException;

  /** Returns whether the store is initialized, or is a directory of format 1. */
  default boolean hasLayout() throws IOException {
    return isInitialized();
  }

  /** Returns a text that is equal for all clients of this store, but not for a copy. */
  String readIdentity() throws IOException;

  ClusterMarker readClusterMarker() throws IOException;

  /** Requires an initialized store. The result may be a second old, if reading it is costly. */
  default ClusterMarker readRecentClusterMarker() throws IOException {
    requireInitialized();
    return readClusterMarker();
  }

  /** Atomically and durably replaces the marker. For {@link ClusterMarker}. */
  void writeClusterMarker(ClusterMarker.Text text) throws IOException;

  /** Allocates what {@link #beginDeletion} needs, because the store may be full by then. */
  default void prepareFence() throws IOException {}

  /** Returns when no existing {@link Deleter} can delete a blob. Must follow a new cluster id. */
  void revokeDeleters() throws IOException;

  /**
   * Like {@link #createBlob}, but the seal atomically replaces any blob of that name, and nothing
   * changes before it. For a restore, an import or a migration that repeats its work.
   */
  WritableBlob createReplacement(long fileId, ByteString key) throws IOException;

  /**
   * Deletes what killed callers of {@link #createReplacement} left, and the temporary blobs of a
   * directory. A caller that is still running then fails.
   */
  default void deleteTemporaryBlobs() throws IOException {}

  /** Makes every blob durable that a killed caller of {@link #createReplacement} has left. */
  default void syncNames() throws IOException {}

  @Override
  StoredBlob openBlob(long fileId, ByteString key) throws IOException;

  /** Visits the blobs in any order, until {@code visitor} returns false. */
  void listBlobs(BlobVisitor visitor) throws IOException;

  default boolean hasBlobs() throws IOException {
    boolean[] found = {false};
    listBlobs(
        (name, length, modified) -> {
          found[0] = true;
          return false;
        });
    return found[0];
  }

  @Override
  default ManagedBlobStore getManagedStore() {
    return this;
  }

  /** Receives the blobs of a listing. */
  interface BlobVisitor {
    /** Returns whether the listing continues. */
    boolean visitBlob(BlobName name, long length, Instant modified) throws IOException;
  }
}
