package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.LocateReply;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds the file's current path to the reply of a writer's {@code operation}, for the audit log. The
 * writer sends it with its next commit, which itself needs no path.
 *
 * <p>A commit reads paths only before its first step. Its own intent may lock a name on them.
 */
public final class WriterPathTracker implements Operation<ClientReply.Builder> {
  private final Operation<ClientReply.Builder> operation;
  private final ClientRequest request;

  /** Null until the search has ended, and empty if that found nothing. */
  private @Nullable EntryPath foundPath;

  public WriterPathTracker(Operation<ClientReply.Builder> operation, ClientRequest request) {
    this.operation = operation;
    this.request = request;
  }

  /** Returns whether the path of {@code request} leads to the file that it expects. */
  public static boolean isPathCurrent(Transaction transaction, ClientRequest request) {
    SpatePath path = SpatePath.decode(request.getPath());
    try {
      EntryRow parent = transaction.resolveParent(Principal.SERVER, path);
      ContentWriter writer = findWriter(transaction, request);
      EntryLocator file = writer == null ? null : findName(transaction, writer);
      if (writer != null && file != null) {
        // An upload is logged under its destination while it has a temporary name beside it.
        return parent.getId() == file.getDirectoryId()
            && (file.equals(writer.getLocator())
                || file.getName().equals(Name.ofEntry(path).encode()));
      }
      EntryRow entry = transaction.findEntry(parent, Name.ofEntry(path));
      return entry != null && entry.getId() == request.getExpectedId();
    } catch (OperationException e) {
      if (Statuses.isRetryable(e.getStatus())) {
        throw e;
      }
      return false;
    }
  }

  private static @Nullable ContentWriter findWriter(
      Transaction transaction, ClientRequest request) {
    return request.hasCommitContent()
        ? Writers.findWriter(transaction, request.getCommitContent().getWriter().getToken())
        : null;
  }

  /** Returns the name of the file of {@code writer}, or null if that has an inode. */
  private static @Nullable EntryLocator findName(Transaction transaction, ContentWriter writer) {
    EntryLocator file = Writers.locateFile(transaction, writer).toLocator();
    return file.getDirectoryId() == HardLinks.INODE_DIRECTORY_ID ? null : file;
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
      reply.getContentBuilder().setPath(path);
    }
    return reply;
  }

  private ClientReply.Builder runCommit(Transaction transaction) {
    ContentWriter writer = findWriter(transaction, request);
    if (writer == null || !request.getCommitContent().hasLastPath()) {
      return operation.run(transaction);
    }
    // Searching first keeps the file unlocked meanwhile.
    if (foundPath == null) {
      foundPath = findPath(transaction, writer).orElse(EntryPath.getDefaultInstance());
    }
    ClientReply.Builder reply = operation.run(transaction);
    if (foundPath.getLocatorsCount() > 0) {
      reply.getContentBuilder().setPath(foundPath);
    }
    return reply;
  }

  private Optional<EntryPath> findPath(Transaction transaction, ContentWriter writer) {
    EntryPath lastPath = request.getCommitContent().getLastPath();
    EntryLocator file = findName(transaction, writer);
    if (file == null) {
      return searchEntry(transaction, writer.getFileId(), lastPath);
    }
    EntryPath.Builder directory =
        (lastPath.getLocatorsList().contains(file)
                ? lastPath
                : Writers.readDestination(transaction, writer.getFileId()))
            .toBuilder();
    if (directory.getLocatorsCount() == 0) {
      return Optional.empty();
    }
    directory.removeLocators(directory.getLocatorsCount() - 1);
    return searchEntry(transaction, file.getDirectoryId(), directory.build())
        .map(found -> found.toBuilder().addLocators(file).build());
  }

  private static Optional<EntryPath> searchEntry(
      Transaction transaction, long id, EntryPath lastPath) {
    EntrySearch search = new EntrySearch(transaction, id, lastPath);
    return search.findPath(/* acceptInode= */ false) == LocateReply.Result.FOUND
        ? Optional.of(search.getPath())
        : Optional.empty();
  }
}
