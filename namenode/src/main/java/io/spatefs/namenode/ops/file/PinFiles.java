package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.ClientOperation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.PinSet;
import io.spatefs.protocol.wire.Status;

/** Stores or deletes the set of files that a client has open, which the collector respects. */
public final class PinFiles extends ClientOperation {
  public PinFiles(ClientRequest request, Principal principal) {
    super(request, principal);
    Arguments.require(
        ContentRequests.isKey(request.getPinFiles().getToken()),
        "pin_set.token must have " + ExtentMap.KEY_BYTES + " bytes");
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    PinSet.Builder pins = request.getPinFiles().toBuilder();
    long nowMicros = transaction.getTimeMicros();
    // The client may have taken this time from a reply that preceded a time repair.
    if (pins.getIncompleteSinceMicros() > nowMicros) {
      pins.setIncompleteSinceMicros(nowMicros);
    }
    ByteString value =
        pins.getPinsCount() == 0 && !pins.hasIncompleteSinceMicros()
            ? ByteString.EMPTY
            : pins.setRenewalMicros(nowMicros).build().toByteString();
    transaction.getWrites().writeRow(RecordKeys.encodePinSetKey(pins.getToken()), value);
    return ClientReply.newBuilder().setStatus(Status.OK);
  }
}
