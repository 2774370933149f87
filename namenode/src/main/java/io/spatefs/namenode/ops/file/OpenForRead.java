package io.spatefs.namenode.ops.file;

import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.LocatedFile;
import io.spatefs.namenode.ops.entry.Xattrs;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import java.util.List;

/**
 * Returns the attributes of an entry and, if the caller may read it, its extents and inline blobs.
 */
public final class OpenForRead extends ClientOperation {
  private final InlineBlobLoader inlineBlobs = new InlineBlobLoader();

  public OpenForRead(ClientRequest request, Principal principal) {
    super(request, principal);
  }

  @Override
  public boolean isReplicaRead() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    LocatedFile file = readFile(transaction);
    stopAtFollowedSymlink(file.parent(), file.attributes());
    requireExpectedId(file.attributes());
    ClientReply.Builder reply =
        describeEntry(file.attributes(), this, request.getOpenForRead().getWithXattrs());
    if (request.getOpenForRead().getWithInlineBlobs() && reply.getContent().hasContent()) {
      inlineBlobs.attachBlobs(transaction, reply.getContentBuilder().getContentBuilder());
    }
    if (request.getWithHandle() && file.attributes().getLinkCount() > 0) {
      reply.getHandleBuilder().setInodePartition(file.location().directory().getChildPartition());
    }
    return reply;
  }

  /** Returns what the caller of {@code operation} may see of {@code entry}. */
  static ClientReply.Builder describeEntry(
      EntryRow entry, ClientOperation operation, boolean withXattrs) {
    return createReply(entry.toByteString())
        .addAllXattrs(withXattrs ? Xattrs.listVisible(entry, operation.principal) : List.of())
        .setContent(ContentReplies.createReply(entry, operation.isReadable(entry)));
  }
}
