package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.StoredAttributes;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;

/** Returns one atomic page of a directory. */
final class ListDirectory extends ClientTask {
  private final Name start;
  private final int limit;

  ListDirectory(ClientCall call) {
    super(call);
    ByteString startAfter = request.getStartAfter();
    requireArgument(
        startAfter.size() <= SpatePath.MAX_ESCAPED_NAME_BYTES && startAfter.isValidUtf8(),
        "start_after is not a valid name");
    start = startAfter.isEmpty() ? Name.MIN : Name.decode(startAfter).getSuccessor();
    limit =
        request.getLimit() <= 0
            ? Page.MAX_ENTRY_COUNT
            : Math.min(request.getLimit(), Page.MAX_ENTRY_COUNT);
  }

  @Override
  boolean isReplicaRead() {
    return true;
  }

  @Override
  ClientReply.Builder execute() {
    Attributes directory = resolveDirectory();
    requireExpectedId(directory);
    Permissions.requireAccess(principal, directory, Permissions.READ);
    CachedDirectory cached = driver.reader.open(directory);
    ByteString encoded = start == Name.MIN ? cached.getEncodedListing(limit) : ByteString.EMPTY;
    if (encoded.isEmpty()) {
      Page page = driver.reader.readPage(this, directory, start, limit);
      encoded = page.encode(StoredAttributes::removeContent).toByteString();
      if (start == Name.MIN && !page.hasMore()) {
        cached.setEncodedListing(encoded, page.entries().size());
      }
    } else {
      driver.reader.requireListable(this, directory, cached, Name.MIN, Name.MAX);
    }
    return ClientReply.newBuilder().setPage(encoded);
  }
}
