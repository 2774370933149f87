package io.spatefs.namenode.ops.entry;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Operation;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Fragments;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryHandle.Rights;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's operation on a path. Its constructor throws {@link OperationException} for a malformed
 * request.
 */
public abstract class ClientOperation implements Operation<ClientReply.Builder> {
  protected final ClientRequest request;
  public final Principal principal;
  protected final SpatePath path;

  protected ClientOperation(ClientRequest request, Principal principal) {
    this.request = request;
    this.principal = principal;
    this.path = Arguments.decodePath(request.getPath());
  }

  /** Returns a reply with the part of the encoded {@code entry} that any caller may see. */
  protected static ClientReply.Builder createReply(ByteString entry) {
    return ClientReply.newBuilder()
        .setStatus(Status.OK)
        .setAttributes(EntryRows.toAttributes(entry));
  }

  /**
   * Resolves the place of the entry at {@link #path}, which must be in the transaction's partition.
   */
  protected final EntryLocation resolveLocation(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction, path, request.getExpectedParentId());
    requirePartition(
        transaction,
        locateWrittenName(transaction, location).directory(),
        Math.max(0, path.getDepth() - 1));
    return location;
  }

  /** Returns the name in whose partition the operation on {@code location} runs. */
  protected EntryLocation locateWrittenName(Transaction transaction, EntryLocation location) {
    return location;
  }

  /**
   * Resolves the entry at {@link #path}, whose attributes must be in the transaction's partition.
   */
  protected final LocatedFile resolveFile(Transaction transaction) {
    // A redirect needs no copy of the inode, which would only delay its writers.
    Function<EntryLocation, EntryRow> inodeReader =
        inode -> {
          requirePartition(transaction, inode.directory(), Math.max(0, path.getDepth() - 1));
          return inode.getEntry(transaction);
        };
    LocatedFile held = findHeldFile(transaction, inodeReader);
    // Which partition that is depends on the entry, so another partition has to fetch it too.
    LocatedFile file =
        held != null
            ? held
            : loadFile(
                transaction,
                resolveLocation(transaction, path, request.getExpectedParentId()),
                inodeReader);
    requirePartition(transaction, file.location().directory(), Math.max(0, path.getDepth() - 1));
    return file;
  }

  /**
   * Like {@link #resolveFile} for a read, which runs in the partition of the entry's name. It must
   * be the operation's last read.
   */
  protected final LocatedFile readFile(Transaction transaction) {
    Function<EntryLocation, EntryRow> inodeReader =
        inode -> Inodes.readSnapshot(transaction, inode);
    LocatedFile held = findHeldFile(transaction, inodeReader);
    if (held == null) {
      return loadFile(transaction, resolveLocation(transaction), inodeReader);
    }
    if (held.attributes().getLinkCount() == 0) {
      requirePartition(transaction, held.parent(), Math.max(0, path.getDepth() - 1));
    }
    return held;
  }

  /** Returns the request's handle of the entry {@code id}, which the frontend has verified. */
  protected final @Nullable EntryHandle findHandle(long id) {
    return ClientRequests.findHandle(request, id);
  }

  /** Returns the rights in the request's handle of {@code expected_id}. */
  protected final Rights getHeldRights() {
    EntryHandle handle = findHandle(request.getExpectedId());
    return handle == null ? Rights.NONE : handle.getRights();
  }

  /** Returns whether the caller may read {@code file}, or could when it opened the file. */
  public final boolean isReadable(EntryRow file) {
    return principal.hasAccess(file, Permissions.READ)
        || (file.getId() == request.getExpectedId() && getHeldRights() == Rights.READ);
  }

  private static LocatedFile loadFile(
      Transaction transaction, EntryLocation name, Function<EntryLocation, EntryRow> inodeReader) {
    EntryRow entry = name.getEntry(transaction);
    EntryLocation location = Inodes.locateFile(name, entry);
    return new LocatedFile(
        name.directory(), location, HardLinks.isLink(entry) ? inodeReader.apply(location) : entry);
  }

  /** Returns null unless the request has a handle of {@code expected_id}. */
  private @Nullable LocatedFile findHeldFile(
      Transaction transaction, Function<EntryLocation, EntryRow> inodeReader) {
    EntryHandle handle = findHandle(request.getExpectedId());
    if (handle == null) {
      return null;
    }
    return resolveExpected(
        () -> {
          if (handle.hasInodePartition()) {
            Arguments.requirePartition(transaction, handle.getInodePartition());
            EntryLocation inode = Inodes.locateInode(handle.getInodePartition(), handle.getId());
            return new LocatedFile(inode.directory(), inode, inodeReader.apply(inode));
          }
          EntryLocation name =
              new EntryLocation(
                  transaction.resolveParent(Principal.SERVER, path), Name.ofEntry(path));
          requireExpectedId(name.getEntry(transaction));
          return loadFile(transaction, name, inodeReader);
        });
  }

  /** Reaches a directory that the caller holds, whether or not it may search the ancestors. */
  private static EntryRow resolveHeldDirectory(
      Transaction transaction, SpatePath directoryPath, long id) {
    EntryRow directory =
        resolveExpected(() -> transaction.resolveDirectory(Principal.SERVER, directoryPath));
    requireId(id, directory);
    return directory;
  }

  /**
   * Reports a missing entry as a mismatch, which tells a handle's holder nothing about the path.
   */
  private static <T> T resolveExpected(Supplier<T> resolver) {
    try {
      return resolver.get();
    } catch (OperationException e) {
      boolean missing = e.getStatus() == Status.NOT_FOUND || e.getStatus() == Status.NOT_DIRECTORY;
      throw missing ? new OperationException(Status.ID_MISMATCH) : e;
    }
  }

  /** Unless {@code expectedParentId} is 0, a missing parent is a mismatch too. */
  protected final EntryLocation resolveLocation(
      Transaction transaction, SpatePath child, long expectedParentId) {
    EntryRow parent;
    if (expectedParentId == 0) {
      parent = transaction.resolveParent(principal, child);
    } else if (findHandle(expectedParentId) == null || child.isRoot()) {
      parent = resolveExpected(() -> transaction.resolveParent(principal, child));
      requireId(expectedParentId, parent);
    } else {
      parent = resolveHeldDirectory(transaction, child.getParent(), expectedParentId);
      Permissions.requireAccess(principal, parent, Permissions.EXECUTE);
    }
    return new EntryLocation(parent, Name.ofEntry(child));
  }

  /**
   * Resolves the directory at {@link #path}, whose children must be in the transaction's partition.
   */
  protected final EntryRow resolveDirectory(Transaction transaction) {
    EntryRow directory =
        findHandle(request.getExpectedId()) == null
            ? transaction.resolveDirectory(principal, path)
            : resolveHeldDirectory(transaction, path, request.getExpectedId());
    // Any fragment can read a split directory.
    int partition =
        directory.getFragmentPartitionsList().contains(transaction.getPartitionIndex())
            ? transaction.getPartitionIndex()
            : directory.getChildPartition();
    requirePartition(transaction, Fragments.getFragment(directory, partition), path.getDepth());
    requireExpectedId(directory);
    return directory;
  }

  /** Applies {@code fragment_only} to the result of {@link #resolveDirectory}. */
  protected final EntryRow selectRequestedPart(EntryRow directory) {
    return request.getCache().getFragmentOnly()
        ? Fragments.getFragment(directory, request.getPartition())
        : directory;
  }

  /** Applies {@code follow_symlink} to {@code entry}, which is at {@link #path}. */
  protected final void stopAtFollowedSymlink(EntryRow parent, EntryRow entry) {
    if (request.getFollowSymlink() && entry.getType() == EntryType.SYMLINK) {
      if (ClientRequests.isMutation(request)) {
        Permissions.requireTrustedLink(principal, parent, entry);
      }
      throw OperationException.createNotDirectory(path, entry);
    }
  }

  protected final void requireExpectedId(EntryRow attributes) {
    requireId(request.getExpectedId(), attributes);
  }

  private static void requireId(long expectedId, EntryRow attributes) {
    if (expectedId != 0 && expectedId != attributes.getId()) {
      throw new OperationException(Status.ID_MISMATCH);
    }
  }

  /**
   * Redirects unless {@code directory}, at {@code depth} names of the path, has its children here.
   */
  protected final void requirePartition(Transaction transaction, EntryRow directory, int depth) {
    if (directory.getChildPartition() != transaction.getPartitionIndex()) {
      ClientReply.Builder redirect = OperationException.createRedirect(directory).toReply();
      if (!redirect.getRedirectToInode()) {
        SpatePath directoryPath = path.getPrefix(depth);
        EntryRow whole =
            directory.getFragment()
                ? transaction.resolveDirectory(Principal.SERVER, directoryPath)
                : directory;
        redirect.setRouteHint(PlacementPolicy.createHint(transaction, directoryPath, whole));
      }
      throw new OperationException(redirect);
    }
    transaction.getHints().recordLoad(directory, path, depth);
  }
}
