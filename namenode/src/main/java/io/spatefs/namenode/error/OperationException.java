package io.spatefs.namenode.error;

import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;

/** Ends an operation with an error status, and discards its writes. */
public final class OperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ClientReply reply;

  public OperationException(Status status) {
    this(status, "");
  }

  public OperationException(Status status, String message) {
    this(ClientReply.newBuilder().setStatus(status).setMessage(message));
  }

  /** {@code reply} has the status, and whatever else the caller needs to continue. */
  public OperationException(ClientReply.Builder reply) {
    super(reply.getMessage(), null, false, false);
    this.reply = reply.build();
  }

  /** Returns the error for {@code entry}, which is at {@code path} and should be a directory. */
  public static OperationException createNotDirectory(SpatePath path, EntryRow entry) {
    ClientReply.Builder reply = ClientReply.newBuilder().setStatus(Status.NOT_DIRECTORY);
    if (entry.getType() == EntryType.SYMLINK) {
      reply
          .getSymlinkBuilder()
          .setPathBytes(path.encode())
          .setTarget(entry.getSymlinkTarget())
          .setNamespaceTarget(entry.getNamespaceTarget())
          .setOwner(entry.getOwner());
    }
    return new OperationException(reply);
  }

  /** Returns the redirect to the partition that has the children of {@code directory}. */
  public static OperationException createRedirect(EntryRow directory) {
    return new OperationException(
        ClientReply.newBuilder()
            .setStatus(Status.REDIRECT)
            .setRedirectPartition(directory.getChildPartition())
            .setRedirectToInode(directory.getId() == HardLinks.INODE_DIRECTORY_ID));
  }

  public Status getStatus() {
    return reply.getStatus();
  }

  public ClientReply.Builder toReply() {
    return reply.toBuilder();
  }
}
