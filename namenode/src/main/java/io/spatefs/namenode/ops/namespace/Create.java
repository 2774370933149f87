package io.spatefs.namenode.ops.namespace;

import com.google.common.hash.Hashing;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.ops.entry.Arguments;
import io.spatefs.namenode.ops.entry.Contents;
import io.spatefs.namenode.ops.entry.DirectoryChecks;
import io.spatefs.namenode.ops.entry.Disposal;
import io.spatefs.namenode.ops.entry.EntryLocation;
import io.spatefs.namenode.ops.entry.Inodes;
import io.spatefs.namenode.ops.entry.Permissions;
import io.spatefs.namenode.ops.entry.PlacementPolicy;
import io.spatefs.namenode.ops.entry.PutEntry;
import io.spatefs.namenode.ops.entry.Steps;
import io.spatefs.namenode.ops.entry.Writers;
import io.spatefs.namenode.ops.subtree.SubtreeGuard;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.CreateRequest;
import io.spatefs.protocol.wire.CreateSymlinkRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/** Creates an entry of any type. */
public final class Create extends UnlinkingOperation {
  private final NewEntry options;
  private final CreateRequest file;
  private final EntryType type;
  private final int mode;
  private final @Nullable ContentEdit adoption;

  public Create(ClientRequest request, Principal principal, EntryType type, int defaultMode) {
    super(request, principal);
    this.options = ClientRequests.getNewEntry(request);
    this.file = request.getCreate();
    this.type = type;
    this.mode = options.hasMode() ? options.getMode() : defaultMode;
    validateOptions();
    if (request.hasCreate()) {
      validateFile();
    } else if (request.hasCreateSymlink()) {
      validateTarget(request.getCreateSymlink());
    }
    this.adoption =
        file.hasAdopted()
            ? Contents.createAdoption(file.getAdopted(), file.getSize(), principal)
            : null;
  }

  private void validateOptions() {
    Arguments.validateMode(mode);
    Arguments.validateIdentity(options.hasOwner(), options.getOwner());
    Arguments.validateIdentity(options.hasGroup(), options.getGroup());
    Arguments.require(
        !options.getInheritGroup() || (mode & Permissions.SET_GROUP_ID) == 0,
        "mode must not have the setgid bit if the entry takes its parent's group");
    Arguments.require(
        !request.getMkdir().getHomeRoot()
            || path.equals(SpatePath.HOME_ROOT)
            || (request.getMkdir().getRecursive() && path.startsWith(SpatePath.HOME_ROOT)),
        "home_root is valid only for the directory /user");
  }

  private void validateFile() {
    Arguments.require(file.getSize() >= 0, "size must not be negative");
    Arguments.require(
        type == EntryType.FILE
            || (EntryTypes.isSpecial(type)
                && file.getSize() == 0
                && !file.hasWriter()
                && !file.hasAdopted()
                && !file.getReplace()),
        "entry_type must be a FIFO, socket or device, created without size, writer or replace");
    Arguments.require(
        file.getDevice() == 0 || EntryTypes.isDevice(type), "only a device has a device number");
    // The garbage of a replaced file could be the very source that is adopted.
    Arguments.require(
        !file.hasAdopted() || !(file.getReplace() || file.hasWriter()),
        "adopted is valid only without replace or a writer");
    if (file.hasWriter()) {
      Arguments.require(file.getSize() == 0, "only an empty file can be created with a writer");
      Arguments.validate(() -> ContentRequests.validateWriter(file.getWriter()));
    }
  }

  private static void validateTarget(CreateSymlinkRequest symlink) {
    Arguments.require(symlink.getTarget().isValidUtf8(), "a link target must be escaped as UTF-8");
    Arguments.validate(() -> FileNames.validateLinkTarget(symlink.getTarget().toStringUtf8()));
    Arguments.require(
        symlink.getNamespaceTargetBytes().size() <= SpatePath.MAX_PATH_BYTES,
        "namespace_target is longer than a path");
    Arguments.require(
        symlink.getNamespaceTarget().isEmpty() || symlink.getNamespaceTarget().startsWith("/"),
        "namespace_target must be an absolute path");
    Arguments.validate(() -> FileNames.unescape(symlink.getNamespaceTarget()));
  }

  @Override
  ClientReply.Builder runAtName(Transaction transaction, EntryLocation requested) {
    EntryRow replaced = requested.findEntry(transaction);
    EntryLocation location = locateWrittenName(transaction, requested);
    EntryRow parent = location.directory();
    boolean temporary = hasTemporaryName();
    if (replaced == null) {
      requireUnreservedPath(parent, path);
    }
    boolean unlinks = replaced != null && !temporary && replacesLink(replaced);
    requireCreatable(
        parent, replaced == null || unlinks ? null : Inodes.readFile(transaction, replaced));
    if (temporary) {

      if (location.findEntry(transaction) != null) {
        throw new OperationException(Status.ALREADY_EXISTS, "content.temporary_name exists");
      }
    } else if (replaced != null) {
      Disposal.disposeEntry(transaction, location, replaced, createDeletion(transaction, path), 0);
    }

    transaction.confirmDirectory(
        parent, () -> DirectoryChecks.locateDirectory(transaction, path.getParent()));
    EntryRow.Builder entry = createAttributes(transaction, parent, 0);
    if (type == EntryType.DIRECTORY) {
      PlacementPolicy.placeDirectory(transaction, parent, path, request, entry);
      transaction.getHints().recordPath(parent, path.getParent());
      // A caller that asks for a handle, as a mount does, continues in the new directory.
      if (request.getWithHandle() && !entry.getPlacement().getInherited()) {
        transaction.getHints().prefetchPath(entry.build(), path);
      }
    }
    SubtreeGuard.prepareCreation(transaction, path, parent, entry);
    ContentReply.Builder content = addContent(entry, location, transaction.getTimeMicros());
    ClientReply.Builder reply =
        createReply(location.addEntry(transaction.getWrites(), entry.build()));
    if (replaced != null && unlinks) {
      redirectToInode(transaction, replaced);
      unlinkReplaced(transaction, parent, replaced);
    }
    return content == null ? reply : reply.setContent(content);
  }

  @Override
  ClientReply.Builder runAtInode(Transaction transaction, EntryLocation location) {
    Arguments.require(file.getReplace() && !hasTemporaryName(), "the request replaces no link");
    // The client sets redirected_to_inode, so runAtName may never have run.
    requireCreatable(location.directory(), null);
    EntryRow.Builder entry = createAttributes(transaction, location.directory(), 0);
    SubtreeGuard.prepareCreation(transaction, path, location.directory(), entry);
    ContentReply.Builder content = addContent(entry, location, transaction.getTimeMicros());
    Step replacement =
        Steps.createStep(location, createDeletion(transaction, path))
            .setPutEntry(PutEntry.createStep(transaction, path, entry.build()).setReplace(true))
            .build();
    EntryRow replaced = getRemovedLink(Steps.runStep(transaction, replacement));
    Arguments.require(replacesLink(replaced), "the request follows the symbolic link");
    unlinkReplaced(transaction, location.directory(), replaced);
    ClientReply.Builder reply = createReply(entry.build().toByteString());
    return content == null ? reply : reply.setContent(content);
  }

  /** A temporary name may be in another fragment than the name at {@link #path}. */
  @Override
  protected EntryLocation locateWrittenName(Transaction transaction, EntryLocation location) {
    return hasTemporaryName()
        ? new EntryLocation(
            transaction.resolveParent(Principal.SERVER, path),
            Arguments.decodeName(file.getTemporaryName()))
        : location;
  }

  private boolean hasTemporaryName() {
    return file.hasWriter() && !file.getTemporaryName().isEmpty();
  }

  /** Returns whether {@code existing} is a link whose inode decides if it may be replaced. */
  private boolean replacesLink(EntryRow existing) {
    return HardLinks.isLink(existing)
        && file.getReplace()
        && !(request.getFollowSymlink() && existing.getType() == EntryType.SYMLINK);
  }

  private void unlinkReplaced(Transaction transaction, EntryRow parent, EntryRow link) {
    Step.Unlink.Builder conditions = Inodes.createConditions(principal, parent);
    if (file.getRequireWritable() && !principal.superuser()) {
      conditions.setRequiredWriter(principal.user()).addAllWriterGroups(principal.groups());
    }
    Inodes.unlink(transaction, link, conditions, createDeletion(transaction, path));
  }

  void requireUnreservedPath(EntryRow parent, SpatePath created) {
    // The directory /user gets the root's owner, whoever creates it.
    if (type != EntryType.DIRECTORY || created.getDepth() > 1) {
      HomeDirectories.requireUnreservedPath(principal, parent, created);
    }
  }

  int getMode() {
    return mode;
  }

  void requireCreatable(EntryRow parent, @Nullable EntryRow replaced) {
    if (replaced == null) {
      Permissions.requireAccess(principal, parent, Permissions.WRITE);
    } else if (type == EntryType.DIRECTORY) {
      throw new OperationException(
          createReply(replaced.toByteString()).setStatus(Status.ALREADY_EXISTS));
    } else {
      PutEntry.requireReplaceable(type, replaced, file.getReplace());
      stopAtFollowedSymlink(parent, replaced);
      Permissions.requireRemovable(principal, parent, replaced);
      if (file.getRequireWritable()) {
        Permissions.requireAccess(principal, replaced, Permissions.WRITE);
      }
    }
    Permissions.require(
        principal.superuser()
            || !(EntryTypes.isDevice(type) || options.hasOwner() || options.hasGroup()));
  }

  /** Returns a new entry. A directory has no child partition yet. */
  EntryRow.Builder createAttributes(Transaction transaction, EntryRow parent, int addedModeBits) {
    long nowMicros = transaction.getTimeMicros();
    EntryRow.Builder entry =
        createIdentity(parent, mode | addedModeBits)
            .setId(transaction.allocateId())
            .setProjectId(parent.getProjectId())
            .setMtimeMicros(nowMicros)
            .setCtimeMicros(nowMicros);
    return switch (type) {
      case DIRECTORY ->
          entry
              .setCreationTimeMicros(nowMicros)
              .setMayHaveLinks(false)
              .setTopologicalRank(DirectoryRanks.computeInitialRank(parent, nowMicros))
              .setOwnerRemovable(RemovableSubtrees.isEligible(entry));
      case SYMLINK ->
          entry
              .setSymlinkTargetBytes(request.getCreateSymlink().getTarget())
              .setNamespaceTarget(request.getCreateSymlink().getNamespaceTarget())
              .setSize(FileNames.unescape(entry.getSymlinkTarget()).length);
      default -> entry.setSize(file.getSize()).setDevice(file.getDevice());
    };
  }

  /** Returns the type, mode, owner and group. */
  private EntryRow.Builder createIdentity(EntryRow parent, int entryMode) {
    int inheritedBits = parent.getMode() & Permissions.SET_GROUP_ID;
    boolean inheritsGroup =
        options.getInheritGroup() || inheritedBits != 0 || principal.groups().isEmpty();
    EntryRow.Builder entry =
        EntryRow.newBuilder()
            .setType(type)
            .setMode(type == EntryType.DIRECTORY ? entryMode | inheritedBits : entryMode)
            .setOwner(options.hasOwner() ? options.getOwner() : principal.user())
            .setGroup(inheritsGroup ? parent.getGroup() : principal.groups().getFirst());
    if (options.hasGroup()) {
      entry.setGroup(options.getGroup());
    }
    if (type == EntryType.DIRECTORY
        && parent.getId() == RecordKeys.ROOT_ID
        && (request.getMkdir().getHomeRoot()
            || (!principal.superuser() && path.startsWith(SpatePath.HOME_ROOT)))) {
      entry.setOwner(parent.getOwner()).setGroup(parent.getGroup()).setMode(parent.getMode());
    }
    AttributeRules.restrictCreationMode(entry, principal);
    return entry;
  }

  /** Adds the adopted source or the writer of the request. Returns the reply to a writer. */
  private ContentReply.@Nullable Builder addContent(
      EntryRow.Builder entry, EntryLocation location, long nowMicros) {
    if (adoption != null) {
      entry.getContentBuilder().setVersion(1).addAllExtents(adoption.getExtentsList());
    } else if (file.hasWriter()) {
      ContentWriter writer =
          Writers.createWriter(file.getWriter(), true, nowMicros).toBuilder()
              .setTemporaryName(file.getTemporaryName())
              .build();
      // The token is random and secret, and the key must not reveal it.
      long pinKey = Hashing.sha256().hashBytes(writer.getToken().toByteArray()).asLong();
      entry.getContentBuilder().addWriters(writer).setPinKey(pinKey);
      return ContentReplies.createWriterReply(
          entry, writer, writer.getReservedKeysList(), location.toLocator());
    }
    return null;
  }
}
