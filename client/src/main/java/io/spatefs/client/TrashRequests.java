package io.spatefs.client;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.TrashRows;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ExpireTrashRequest;
import io.spatefs.protocol.wire.ListTrashRequest;
import io.spatefs.protocol.wire.PurgeTrashRequest;
import io.spatefs.protocol.wire.RestoreTrashRequest;
import io.spatefs.protocol.wire.SetTrashRetentionRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Builds the requests of {@code trash.proto}. */
public final class TrashRequests {
  private TrashRequests() {}

  /** Lists the rows in {@code partition} of the live {@code directory}, or of a deleted one. */
  public static ClientRequest.Builder list(
      SpatePath directory, int partition, ListTrashRequest.Builder arguments) {
    return createRequest(directory, partition).setListTrash(arguments);
  }

  /** {@code partition} is the one that has listed {@code key}. */
  public static ClientRequest.Builder restore(
      SpatePath destination, int partition, ByteString key) {
    return createRequest(destination, partition)
        .setRestoreTrash(RestoreTrashRequest.newBuilder().setKey(key));
  }

  public static ClientRequest.Builder purge(SpatePath formerPath, int partition, ByteString key) {
    return createRequest(formerPath, partition)
        .setPurgeTrash(PurgeTrashRequest.newBuilder().setKey(key));
  }

  public static ClientRequest.Builder expire(int partition, ExpireTrashRequest arguments) {
    return createRequest(SpatePath.ROOT, partition).setExpireTrash(arguments);
  }

  /** A {@code retention} of zero keeps nothing, and null inherits that of the parent. */
  public static ClientRequest.Builder setRetention(
      SpatePath directory, @Nullable Duration retention) {
    SetTrashRetentionRequest.Builder arguments = SetTrashRetentionRequest.newBuilder();
    if (retention != null) {
      if (retention.compareTo(TrashRows.MAX_RETENTION) > 0 || retention.toMillis() % 1000 != 0) {
        throw new IllegalArgumentException(
            "the retention must be whole seconds, and at most "
                + TrashRows.MAX_RETENTION.toDays()
                + "d");
      }
      arguments.setRetentionSeconds((int) retention.toSeconds());
    }
    return ClientRequest.newBuilder().setPath(directory.encode()).setSetTrashRetention(arguments);
  }

  private static ClientRequest.Builder createRequest(SpatePath path, int partition) {
    return ClientRequest.newBuilder()
        .setPath(path.encode())
        .setLocator(EntryLocator.newBuilder().setPartition(partition));
  }
}
