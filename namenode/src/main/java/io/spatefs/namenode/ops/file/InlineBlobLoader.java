package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.PageReference;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds a file's inline blobs to the reply of one operation. Only its first run reads pages, so a
 * file that keeps changing cannot starve it. The client requests the blobs that the reply lacks.
 */
final class InlineBlobLoader {
  private @Nullable List<PartitionRequest> requests;

  /** May suspend {@code transaction}. */
  void attachBlobs(Transaction transaction, FileContent.Builder content) {
    if (requests == null) {
      requests =
          content.getExtentsList().stream()
              .filter(Extent::hasInlinePage)
              .map(Extent::getInlinePage)
              .filter(page -> findRow(transaction, page) == null)
              .distinct()
              .map(ExtentPages::createReadRequest)
              .toList();
    }
    List<PartitionReply> replies =
        requests.isEmpty() ? List.of() : transaction.getCalls().callAll(requests);
    for (int index = 0; index < replies.size(); index++) {
      if (replies.get(index).getStatus() == Status.OK) {
        transaction
            .getImmutableRowCache()
            .put(requests.get(index).getReadRow(), replies.get(index).getRow());
      }
    }
    for (Extent.Builder extent : content.getExtentsBuilderList()) {
      ByteString row = extent.hasInlinePage() ? findRow(transaction, extent.getInlinePage()) : null;
      if (row != null) {
        extent.setInlineBlob(Messages.parse(ExtentPage.parser(), row).getInlineBlob());
      }
    }
  }

  private static @Nullable ByteString findRow(Transaction transaction, PageReference page) {
    return transaction.getImmutableRowCache().get(RecordKeys.encodePageKey(page.getKey()));
  }
}
