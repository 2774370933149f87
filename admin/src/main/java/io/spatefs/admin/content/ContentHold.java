package io.spatefs.admin.content;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.TaskForker;
import io.spatefs.client.content.CollectionHold;
import io.spatefs.protocol.wire.CutBounds;
import io.spatefs.protocol.wire.PartitionHeader;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A {@link CollectionHold}, or none if the command uses no content directory. */
public record ContentHold(@Nullable CollectionHold hold) implements Closeable {
  public static final ContentHold NONE = new ContentHold(null);

  /** These threads only wait for the store. */
  private static final int HEADER_THREAD_COUNT = 32;

  /** Lets the collector delete what {@code cut}, which was opened under this hold, does not use. */
  public void narrowTo(NamespaceRows cut) throws IOException {
    if (hold == null) {
      return;
    }
    PartitionHeader[] headers = new PartitionHeader[cut.getPartitionCount()];
    TaskForker.runRange(
        HEADER_THREAD_COUNT,
        0,
        headers.length,
        partition -> headers[partition] = parseHeader(cut.readHeader(partition)));
    CutBounds.Builder bounds = CutBounds.newBuilder();
    for (PartitionHeader header : headers) {
      bounds.addIdCounts(header.getIdCount()).addFleetTimeMicros(header.getFleetTimeMicros());
    }
    hold.narrowTo(bounds.build());
  }

  /** A malformed header, which is for fsck to report, releases nothing. */
  private static PartitionHeader parseHeader(ByteString header) {
    try {
      return PartitionHeader.parseFrom(header);
    } catch (InvalidProtocolBufferException _) {
      return PartitionHeader.newBuilder().setIdCount(Long.MAX_VALUE).build();
    }
  }

  /** Returns the argument of {@link ContentDirectory#attachHold}. */
  public long getId() {
    return hold == null ? 0 : hold.getId();
  }

  public void setExpiry(Instant expiry) throws IOException {
    if (hold != null) {
      hold.setExpiry(expiry);
    }
  }

  @Override
  public void close() throws IOException {
    if (hold != null) {
      hold.close();
    }
  }
}
