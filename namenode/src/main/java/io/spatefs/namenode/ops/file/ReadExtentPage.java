package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/** Returns a page. Its key, which only readers of its file get, is the permission. */
public final class ReadExtentPage extends ClientOperation {

  public ReadExtentPage(ClientRequest request, Principal principal) {
    super(request, principal);

    Permissions.require(principal.superuser() || !request.getReadExtentPage().getWithSecrets());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ByteString key = RecordKeys.encodePageKey(request.getReadExtentPage().getKey());
    ExtentPage page =
        Messages.parse(ExtentPage.parser(), ExtentPages.readRow(transaction, key).getRow());
    List<Extent> extents = page.getExtentsList();
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    reply
        .getContentBuilder()
        .getPageBuilder()
        .setInlineBlob(page.getInlineBlob())
        .addAllExtents(
            request.getReadExtentPage().getWithSecrets()
                ? extents
                : ContentReplies.restrictKeys(extents));
    return reply;
  }
}
