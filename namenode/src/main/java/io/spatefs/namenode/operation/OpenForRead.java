package io.spatefs.namenode.operation;

import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.protocol.StoredAttributes;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import java.util.List;

/** Returns the attributes of an entry and, if the caller may read it, its extents. */
final class OpenForRead extends ClientTask {
  OpenForRead(ClientCall call) {
    super(call);
  }

  @Override
  boolean isReplicaRead() {
    return true;
  }

  @Override
  ClientReply.Builder execute() {
    Attributes parent = resolveParent();
    Attributes entry = driver.reader.getExisting(this, parent, getEntryName(path));
    stopAtFollowedSymlink(parent, entry);
    requireExpectedId(entry);
    boolean readable = principal.hasAccess(entry, Permissions.READ);
    return ClientReply.newBuilder()
        .setAttributes(StoredAttributes.removeContent(entry.toByteString()))
        .addAllXattrs(request.getWithXattrs() ? Xattrs.listVisible(entry, principal) : List.of())
        .setContent(ContentReplies.createReply(entry, readable));
  }
}
