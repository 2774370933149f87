package io.spatefs.namenode.ops.collection;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentChange;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.ExtentPages;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryRow;

/**
 * Replaces extents of one version of a file by the same ones with checksums, and returns the file.
 * Its attributes stay.
 */
public final class AddChecksums extends ClientOperation {
  private final EntryLocation location;
  private final ContentEdit edit;

  public AddChecksums(ClientRequest request, Principal principal) {
    super(request, principal);
    Permissions.require(principal.superuser());
    location = EntryLocation.decode(request.getLocator(), request.getPartition());
    edit =
        Arguments.parse(
            () ->
                ContentRequests.createChecksumEdit(request.getMaintainContent().getChecksumEdit()));
    Arguments.require(isPoll() || request.getExpectedId() != 0, "checksum_edit needs expected_id");
  }

  @Override
  public boolean isPoll() {
    return edit.getExtentsCount() == 0;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryRow file = location.getEntry(transaction);
    requireExpectedId(file);
    ContentChange change = ExtentPages.startChange(transaction, location, file);
    // The edit would abort a writer's staged publication. It may also move extents into pages,
    // where the end of a registration of format 1 would not see that its key is published.
    if (file.getContent().getWritersCount() > 0 || (!isPoll() && !change.applyEdit(edit))) {
      return createReply(file.toByteString())
          .setContent(ContentReply.newBuilder().setResult(ContentReply.Result.CONFLICT));
    }
    ByteString encoded =
        isPoll() ? file.toByteString() : Contents.putChange(transaction, location, file, change);
    return createReply(encoded)
        .setContent(ContentReplies.createReply(isPoll() ? file : change.getFile(), true));
  }
}
