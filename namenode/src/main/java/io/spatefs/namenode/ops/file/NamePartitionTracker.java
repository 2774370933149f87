package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;

/** Adds the partition of a name to a handle. A client cannot compute it in a split directory. */
public record NamePartitionTracker(Operation<ClientReply.Builder> operation, SpatePath path)
    implements Operation<ClientReply.Builder> {
  /**
   * Returns {@code operation} itself unless {@code request} looks up or adds a name for a handle.
   */
  public static Operation<ClientReply.Builder> wrapOperation(
      Operation<ClientReply.Builder> operation, ClientRequest request) {
    if (!request.getWithHandle()) {
      return operation;
    }
    ByteString path =
        switch (request.getOperationCase()) {
          case CREATE, CREATE_SYMLINK -> request.getPath();
          case MKDIR -> request.getMkdir().getRecursive() ? ByteString.EMPTY : request.getPath();
          case LINK -> request.getLink().getDestination();
          case RENAME -> request.getRename().getDestination();
          // With expected_id, a handle may reach the entry although the path is obsolete.
          case STAT, OPEN_FOR_READ ->
              request.getExpectedId() == 0 ? request.getPath() : ByteString.EMPTY;
          default -> ByteString.EMPTY;
        };
    return path.isEmpty() ? operation : new NamePartitionTracker(operation, SpatePath.decode(path));
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    ClientReply.Builder reply = operation.run(transaction);
    if (reply.getStatus() == Status.OK) {
      reply
          .getHandleBuilder()
          .setNamePartition(
              Fragments.selectPartition(
                  transaction.resolveParent(Principal.SERVER, path), Name.ofEntry(path).bytes()));
    }
    return reply;
  }
}
