package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.Extent;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.Status;
import java.util.List;

/** Returns a page of extents. Its key, which only readers of its file get, is the permission. */
final class ReadExtentPage extends ClientTask {
  private final UncachedRead pageRead = new UncachedRead(this);

  ReadExtentPage(ClientCall call) {
    super(call);
    requireArgument(request.getContent().getPageKeysCount() == 1, "page_keys must have one key");
    Permissions.require(principal.superuser() || !request.getContent().getWithSecrets());
  }

  @Override
  ClientReply.Builder execute() {
    ByteString key = RecordKeys.encodePageKey(request.getContent().getPageKeys(0));
    List<ByteString> values = pageRead.awaitValues(getPartition().getLog().createRead(key));
    if (values.isEmpty()) {
      throw new OperationException(Status.NOT_FOUND, "the page of extents has been collected");
    }
    List<Extent> extents = Messages.parse(ExtentPage.parser(), values.getFirst()).getExtentsList();
    ClientReply.Builder reply = ClientReply.newBuilder();
    reply
        .getContentBuilder()
        .getPageBuilder()
        .addAllExtents(
            request.getContent().getWithSecrets() ? extents : ContentReplies.restrictKeys(extents));
    return reply;
  }
}
