package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.protocol.StoredAttributes;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Status;

/** Returns the attributes of an entry. */
final class Stat extends ClientTask {
  Stat(ClientCall call) {
    super(call);
  }

  @Override
  boolean isReplicaRead() {
    return true;
  }

  @Override
  ClientReply.Builder execute() {
    Attributes parent = resolveParent();
    CachedEntry entry = driver.reader.lookUp(this, parent, getEntryName(path));
    if (request.getFollowSymlink() && entry.exists()) {
      stopAtFollowedSymlink(parent, entry.getAttributes());
    }
    // Polling for a missing file is common, so it avoids the cost of an exception.
    return entry.exists()
        ? ClientReply.newBuilder().setAttributes(StoredAttributes.removeContent(entry.getEncoded()))
        : createError(Status.NOT_FOUND, "");
  }
}
