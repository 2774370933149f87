package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClusterIdentity;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.NoArguments;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Compares a {@link ClusterMarker} with the cluster that a client is connected to. Thread-safe. */
final class ClusterCheck {
  private final SpateClient client;
  private volatile @Nullable ClusterIdentity cachedIdentity;

  ClusterCheck(SpateClient client) {
    this.client = client;
  }

  /** Returns the cluster's identity, whose id is that of {@code proposal} only if it had none. */
  static ClusterIdentity proposeIdentity(SpateClient client, ClusterIdentity.Builder proposal)
      throws SpateException {
    return client
        .execute(createRequest().setProposeClusterIdentity(proposal))
        .getContent()
        .getClusterIdentity();
  }

  /** Returns a view of {@code store} that refuses to write to or collect a foreign store. */
  BlobStore guardStore(BlobStore store) {
    ManagedBlobStore managed = store.getManagedStore();
    return managed == null
        ? store
        : new GuardedStore(
            store instanceof GuardedStore guarded ? guarded.delegate : store, managed, this);
  }

  /** Sends a request only the first time. */
  ClusterIdentity loadIdentity() throws SpateException {
    ClusterIdentity identity = cachedIdentity;
    return identity != null ? identity : fetchIdentity();
  }

  ClusterIdentity fetchIdentity() throws SpateException {
    ClusterIdentity identity =
        client
            .execute(createRequest().setGetClusterIdentity(NoArguments.getDefaultInstance()))
            .getContent()
            .getClusterIdentity();
    cachedIdentity = identity;
    return identity;
  }

  /** A restored cluster may replace the original at its addresses while this client runs. */
  void observeRegistration(ContentReply reply) {
    if (reply.hasClusterIdentity()) {
      cachedIdentity = reply.getClusterIdentity();
    }
  }

  private void requireOwnStore(
      ManagedBlobStore store, ClusterMarker marker, ClusterIdentity cluster) throws IOException {
    if (!marker.acceptsCluster(cluster)) {
      // The store may have been bound since either value was read.
      ClusterIdentity identity = fetchIdentity();
      store.readClusterMarker().requireCluster(identity);
    }
  }

  private record GuardedStore(BlobStore delegate, ManagedBlobStore managed, ClusterCheck check)
      implements BlobStore {
    @Override
    public WritableBlob createBlob(long fileId, ByteString key) throws IOException {
      check.requireOwnStore(managed, managed.readRecentClusterMarker(), check.loadIdentity());
      return delegate.createBlob(fileId, key);
    }

    @Override
    public Blob openBlob(long fileId, ByteString key) throws IOException {
      return delegate.openBlob(fileId, key);
    }

    @Override
    public boolean deleteBlob(long fileId, ByteString key) throws IOException {
      return delegate.deleteBlob(fileId, key);
    }

    @Override
    public Deleter beginDeletion() throws IOException {
      Deleter deleter = delegate.beginDeletion();
      // A collector registers no writer, so no other reply tells it of a restore.
      check.requireOwnStore(managed, managed.readClusterMarker(), check.fetchIdentity());
      return deleter;
    }

    @Override
    public Capacity getCapacity() throws IOException {
      return delegate.getCapacity();
    }

    @Override
    public ManagedBlobStore getManagedStore() {
      return managed;
    }
  }

  private static ClientRequest.Builder createRequest() {
    return ContentCalls.createRequest(Partitioning.ROOT_PARTITION);
  }
}
