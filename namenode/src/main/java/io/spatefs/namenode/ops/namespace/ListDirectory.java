package io.spatefs.namenode.ops.namespace;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.txn.DirectoryReads;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;

/** Returns one atomic page of a directory. */
public final class ListDirectory extends ClientOperation {
  private final Name start;
  private final int limit;

  public ListDirectory(ClientRequest request, Principal principal) {
    super(request, principal);
    ByteString startAfter = request.getList().getStartAfter();
    Arguments.require(
        startAfter.size() <= SpatePath.MAX_ESCAPED_NAME_BYTES && startAfter.isValidUtf8(),
        "start_after is not a valid name");
    start = startAfter.isEmpty() ? Name.MIN : Name.decode(startAfter).getSuccessor();
    limit =
        request.getList().getLimit() <= 0
            ? Page.MAX_ENTRY_COUNT
            : Math.min(request.getList().getLimit(), Page.MAX_LISTED_ENTRY_COUNT);
  }

  @Override
  public boolean isReplicaRead() {
    return true;
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryRow directory = resolveDirectory(transaction);
    Permissions.requireAccess(principal, directory, Permissions.READ);
    DirectoryReads.EncodedPage encoded =
        transaction
            .getDirectoryReads()
            .readEncodedPage(
                selectRequestedPart(directory),
                start,
                limit,
                page -> encodePage(transaction, page));
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setPage(
            principal.hasAccess(encoded.directory(), Permissions.EXECUTE)
                ? encoded.page()
                : omitAttributes(encoded.page()));
  }

  private static ByteString encodePage(Transaction transaction, Page read) {
    Page page = read.limitMatches(EntryRows::isDirectory, Page.MAX_ENTRY_COUNT);
    if (page.hasLinks()) {
      // Inodes that keep changing may never all have copies at once.
      int linkPageLimit = transaction.getDirectoryReads().getLinkPageLimit();
      page =
          linkPageLimit < Page.MAX_ENTRY_COUNT
              ? page.limitEntries(linkPageLimit)
              : page.limitMatches(HardLinks::isLink, linkPageLimit);
    }
    Inodes.loadInodes(transaction, page);
    return page.limitBytes(entry -> Inodes.readFile(transaction, entry.getEncoded()).size())
        .encode(entry -> EntryRows.toAttributes(Inodes.readFile(transaction, entry)))
        .toByteString();
  }

  /** Keeps what readdir(3) shows to a caller who may not stat the entries. */
  private static ByteString omitAttributes(ByteString encodedPage) {
    ListingPage.Builder page = Messages.parse(ListingPage.parser(), encodedPage).toBuilder();
    for (int index = 0; index < page.getAttributesCount(); index++) {
      Attributes entry = Messages.parse(Attributes.parser(), page.getAttributes(index));
      page.setAttributes(
          index,
          Attributes.newBuilder()
              .setId(entry.getId())
              .setType(entry.getType())
              .build()
              .toByteString());
    }
    return page.build().toByteString();
  }
}
