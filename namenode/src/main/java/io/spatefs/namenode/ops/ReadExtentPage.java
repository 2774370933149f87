package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentReplies;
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

/** Returns a page of extents. Its key, which only readers of its file get, is the permission. */
final class ReadExtentPage extends ClientOperation {

  ReadExtentPage(ClientRequest request, Principal principal) {
    super(request, principal);

    Permissions.require(principal.superuser() || !request.getReadExtentPage().getWithSecrets());
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ByteString key = RecordKeys.encodePageKey(request.getReadExtentPage().getKey());
    // Many clients may read one small file. The collector must not see a page that it has deleted.
    boolean cacheable = !request.getReadExtentPage().getWithSecrets();
    ByteString row = cacheable ? transaction.findImmutableRow(key) : null;
    if (row == null) {
      row = ExtentPages.readRow(transaction, key).getRow();
      transaction.cacheImmutableRow(key, row);
    }
    List<Extent> extents = Messages.parse(ExtentPage.parser(), row).getExtentsList();
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.OK);
    reply
        .getContentBuilder()
        .getPageBuilder()
        .addAllExtents(
            request.getReadExtentPage().getWithSecrets()
                ? extents
                : ContentReplies.restrictKeys(extents));
    return reply;
  }
}
