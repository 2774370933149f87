package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Garbage;
import io.spatefs.protocol.wire.OperationType;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the blobs of deleted, replaced and overwritten files. A record is removed only after its
 * blobs, so a collector may be killed at any time, and several may run. Needs a superuser's token.
 */
public final class GarbageCollector {
  private final SpateClient client;
  private final BlobStore blobStore;
  private final Duration retention;

  public GarbageCollector(SpateClient client, BlobStore blobStore, Duration retention) {
    this.client = client;
    this.blobStore = blobStore;
    this.retention = retention;
  }

  /** Returns the number of blobs deleted. */
  public long collectPartition(int partition) throws IOException {
    ClientRequest.Builder request =
        ClientRequest.newBuilder()
            .setType(OperationType.COLLECT_GARBAGE)
            .setPath(SpatePath.ROOT.encode());
    request
        .getContentBuilder()
        .setMinAgeMicros(TimeUnit.MICROSECONDS.convert(retention))
        .getLocatorBuilder()
        .setPartition(partition);
    long deletedCount = 0;
    while (true) {
      ContentReply page = client.execute(request).getContent();
      if (page.getGarbageCount() == 0) {
        return deletedCount;
      }
      for (Garbage garbage : page.getGarbageList()) {
        for (ByteString key : garbage.getBlobKeysList()) {
          deletedCount += blobStore.deleteBlob(garbage.getFileId(), key) ? 1 : 0;
        }
      }
      request.getContentBuilder().setCollectedEndIndex(page.getGarbageEndIndex());
    }
  }
}
