package io.spatefs.client.content;

import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClusterIdentity;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.NoArguments;
import java.io.IOException;
import java.nio.file.Path;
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

  /** Returns a view of {@code store} that refuses to write to or collect a foreign directory. */
  BlobStore guardStore(BlobStore store) {
    return store instanceof DirectoryBlobStore directory ? directory.withCheck(this) : store;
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

  void requireOwnDirectory(Path directory) throws IOException {
    if (!ClusterMarker.readFrom(directory).acceptsCluster(loadIdentity())) {
      // The directory may have been bound since either value was read.
      ClusterIdentity identity = fetchIdentity();
      ClusterMarker.readFrom(directory).requireCluster(identity);
    }
  }

  private static ClientRequest.Builder createRequest() {
    return ContentCalls.createRequest(Partitioning.ROOT_PARTITION);
  }
}
