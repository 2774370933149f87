package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.PinSet;

/** Stores or deletes the set of files that a client has open, which the collector respects. */
final class PinFiles extends ClientTask {
  PinFiles(ClientCall call) {
    super(call);
    requireArgument(
        ContentRequests.isKey(request.getContent().getPinSet().getToken()),
        "pin_set.token must have " + ExtentMap.KEY_BYTES + " bytes");
  }

  @Override
  ClientReply.Builder execute() {
    PinSet pins = request.getContent().getPinSet();
    ByteString value =
        pins.getPinsCount() == 0
            ? ByteString.EMPTY
            : pins.toBuilder().setRenewalMicros(instance.clock.readMicros()).build().toByteString();
    requireDurable(
        getPartition().getLog().append(RecordKeys.encodePinSetKey(pins.getToken()), value));
    return ClientReply.newBuilder();
  }
}
