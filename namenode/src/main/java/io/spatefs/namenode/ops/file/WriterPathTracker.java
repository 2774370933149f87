package io.spatefs.namenode.ops.file;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Departures;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.LocateReply;

/**
 * Adds the file's current path to the reply of a writer's {@code operation}, for the audit log. The
 * writer sends it with its next commit, which itself needs no path.
 */
public record WriterPathTracker(Operation<ClientReply.Builder> operation, ClientRequest request)
    implements Operation<ClientReply.Builder> {
  /** Leaves room in a request's 64 KiB for its path and its edit. */
  private static final int MAX_PATH_BYTES = 8 << 10;

  /** Returns whether the path of {@code request} leads to the file that it expects. */
  public static boolean isPathCurrent(Transaction transaction, ClientRequest request) {
    SpatePath path = SpatePath.decode(request.getPath());
    try {
      EntryRow parent = transaction.resolveParent(Principal.SERVER, path);
      EntryRow entry = transaction.findEntry(parent, Name.ofEntry(path));
      return (entry != null && entry.getId() == request.getExpectedId())
          || hasTemporaryName(transaction, parent, request.getLocator());
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.getStatus())) {
        throw e;
      }
      return false;
    }
  }

  /** An upload is logged under its destination while it has a temporary name beside it. */
  private static boolean hasTemporaryName(
      Transaction transaction, EntryRow parent, EntryLocator locator) {
    EntryRow file =
        parent.getId() == locator.getDirectoryId()
            ? transaction.findEntry(parent, Arguments.decodeName(locator.getName()))
            : null;
    return file != null
        && file.getContent().getWritersList().stream()
            .anyMatch(writer -> writer.getTemporaryName().equals(locator.getName()));
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    return request.hasCommitContent() ? runCommit(transaction) : runOpen(transaction);
  }

  private ClientReply.Builder runOpen(Transaction transaction) {
    // A locator or a handle can reach the file without the path, which may then lead anywhere.
    boolean pathValid =
        !request.hasLocator()
            && (request.hasCreate()
                || request.getExpectedId() == 0
                || isPathCurrent(transaction, request));
    ClientReply.Builder reply = operation.run(transaction);
    if (pathValid && reply.getContent().hasLocator()) {
      EntryPath.Builder path =
          Departures.resolvePath(transaction, SpatePath.decode(request.getPath()));
      ByteString temporaryName = request.getCreate().getTemporaryName();
      if (!temporaryName.isEmpty()) {
        path.getLocatorsBuilder(path.getLocatorsCount() - 1).setName(temporaryName);
      }
      addPath(reply, path.build());
    }
    return reply;
  }

  private ClientReply.Builder runCommit(Transaction transaction) {
    if (!request.getCommitContent().hasLastPath()) {
      return operation.run(transaction);
    }
    // Searching first keeps the file unlocked meanwhile.
    EntrySearch search =
        new EntrySearch(
            transaction, request.getExpectedId(), request.getCommitContent().getLastPath());
    boolean found = search.findPath(/* acceptInode= */ false) == LocateReply.Result.FOUND;
    ClientReply.Builder reply = operation.run(transaction);
    // Any other result shows that the caller is a writer of expected_id.
    if (found && reply.getContent().getResult() != ContentReply.Result.MOVED) {
      addPath(reply, search.getPath());
    }
    return reply;
  }

  /** Omits a {@code path} that would make the writer's next commit invalid. */
  private static void addPath(ClientReply.Builder reply, EntryPath path) {
    if (path.getLocatorsCount() <= SpatePath.MAX_DEPTH
        && path.getSerializedSize() <= MAX_PATH_BYTES) {
      reply.getContentBuilder().setPath(path);
    }
  }
}
