package io.spatefs.namenode.ops;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.HardLinks;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.Step;
import org.jspecify.annotations.Nullable;

/** Creates an entry of any type. */
final class Create extends ClientOperation {
  private final EntryType type;
  private final int mode;
  private final @Nullable ContentEdit adoption;

  Create(ClientRequest request, Principal principal, EntryType type, int defaultMode) {
    super(request, principal);
    Arguments.validateAttributes(request);
    Arguments.require(
        request.getEntryType() == EntryType.FILE
            || (type == EntryType.FILE
                && EntryTypes.isSpecial(request.getEntryType())
                && request.getSize() == 0
                && !request.hasContent()
                && !request.getReplace()),
        "entry_type must be a FIFO, socket or device, created without size, writer or replace");
    this.type = type == EntryType.FILE ? request.getEntryType() : type;
    this.mode = request.hasMode() ? request.getMode() : defaultMode;
    validateOptions();
    this.adoption =
        request.getContent().hasAdopted() ? Contents.createAdoption(request, principal) : null;
  }

  private void validateOptions() {
    Arguments.require(
        request.getDevice() == 0 || EntryTypes.isDevice(type), "only a device has a device number");
    Arguments.require(
        !request.getInheritGroup() || (mode & Permissions.SET_GROUP_ID) == 0,
        "mode must not have the setgid bit if the entry takes its parent's group");
    Arguments.require(
        !request.getHomeRoot() || (type == EntryType.DIRECTORY && path.equals(SpatePath.HOME_ROOT)),
        "home_root is valid only for the directory /user");
    if (request.getContent().hasAdopted()) {
      // The garbage of a replaced file could be the very source that is adopted.
      Arguments.require(
          type == EntryType.FILE && !request.getReplace() && !request.getContent().hasWriter(),
          "content.adopted is valid only for a file, without replace or a writer");
    } else if (request.hasContent()) {
      Arguments.require(
          type == EntryType.FILE && request.getSize() == 0,
          "only an empty file can be created with a writer");
      Arguments.validate(() -> ContentRequests.validateWriter(request.getContent().getWriter()));
    }
    if (type == EntryType.SYMLINK) {
      ByteString target = request.getDestination();
      Arguments.require(target.isValidUtf8(), "a link target must be escaped as UTF-8");
      Arguments.validate(() -> FileNames.validateLinkTarget(target.toStringUtf8()));
      Arguments.require(
          request.getNamespaceTargetBytes().size() <= SpatePath.MAX_PATH_BYTES,
          "namespace_target is longer than a path");
    }
  }

  @Override
  public ClientReply.Builder run(Transaction transaction) {
    EntryLocation location = resolveLocation(transaction);
    Attributes parent = location.directory();
    Attributes replaced = location.findEntry(transaction);
    boolean temporary =
        request.getContent().hasWriter() && !request.getContent().getTemporaryName().isEmpty();
    boolean unlinks = replaced != null && !temporary && replacesLink(replaced);
    requireCreatable(
        parent, replaced == null || unlinks ? null : Inodes.readFile(transaction, replaced));
    if (temporary) {
      location =
          new EntryLocation(parent, Arguments.decodeName(request.getContent().getTemporaryName()));
      if (location.findEntry(transaction) != null) {
        throw new OperationException(Status.ALREADY_EXISTS, "content.temporary_name exists");
      }
    } else if (replaced != null) {
      Disposal.disposeEntry(transaction.getWrites(), replaced);
    }

    Attributes.Builder entry = createAttributes(transaction, parent);
    SubtreeGuard.prepareCreation(transaction, path, parent, entry);
    ContentReply.Builder content = addContent(entry, location, transaction.getTimeMicros());
    if (type == EntryType.DIRECTORY) {
      transaction.recordPath(parent, path.getParent());
    }
    ClientReply.Builder reply =
        createReply(location.addEntry(transaction.getWrites(), entry.build()));
    if (replaced != null && unlinks) {
      unlinkReplaced(transaction, parent, replaced);
    }
    return content == null ? reply : reply.setContent(content);
  }

  /** Returns whether {@code existing} is a link whose inode decides if it may be replaced. */
  private boolean replacesLink(Attributes existing) {
    return HardLinks.isLink(existing)
        && type == EntryType.FILE
        && request.getReplace()
        && !(request.getFollowSymlink() && existing.getType() == EntryType.SYMLINK);
  }

  private void unlinkReplaced(Transaction transaction, Attributes parent, Attributes link) {
    Step.Unlink.Builder conditions = Inodes.createConditions(principal, parent);
    if (request.getRequireWritable() && !principal.superuser()) {
      conditions.setRequiredWriter(principal.user()).addAllWriterGroups(principal.groups());
    }
    Inodes.unlink(transaction, link, conditions);
  }

  private void requireCreatable(Attributes parent, @Nullable Attributes replaced) {
    if (replaced == null) {
      Permissions.requireAccess(principal, parent, Permissions.WRITE);
    } else if (type == EntryType.DIRECTORY) {
      throw new OperationException(
          createReply(replaced.toByteString()).setStatus(Status.ALREADY_EXISTS));
    } else {
      PutEntry.requireReplaceable(type, replaced, request.getReplace() && type == EntryType.FILE);
      stopAtFollowedSymlink(parent, replaced);
      Permissions.requireRemovable(principal, parent, replaced);
      if (request.getRequireWritable()) {
        Permissions.requireAccess(principal, replaced, Permissions.WRITE);
      }
    }
    Permissions.require(
        principal.superuser()
            || !(EntryTypes.isDevice(type) || request.hasOwner() || request.hasGroup()));
  }

  private Attributes.Builder createAttributes(Transaction transaction, Attributes parent) {
    long nowMicros = transaction.getTimeMicros();
    Attributes.Builder entry =
        createIdentity(parent)
            .setId(transaction.allocateId())
            .setMtimeMicros(nowMicros)
            .setCtimeMicros(nowMicros);
    return switch (type) {
      case DIRECTORY ->
          entry
              .setBirthMicros(nowMicros)
              .setChildPartition(Partitioning.hashDirectory(path, transaction.getPartitionCount()))
              .setOwnerRemovable(RemovableSubtrees.isEligible(entry));
      case SYMLINK ->
          entry
              .setSymlinkTargetBytes(request.getDestination())
              .setNamespaceTarget(request.getNamespaceTarget())
              .setSize(FileNames.unescape(entry.getSymlinkTarget()).length);
      default -> entry.setSize(request.getSize()).setDevice(request.getDevice());
    };
  }

  /** Returns the type, mode, owner and group. */
  private Attributes.Builder createIdentity(Attributes parent) {
    int inheritedBits = parent.getMode() & Permissions.SET_GROUP_ID;
    boolean inheritsGroup =
        request.getInheritGroup() || inheritedBits != 0 || principal.groups().isEmpty();
    Attributes.Builder entry =
        Attributes.newBuilder()
            .setType(type)
            .setMode(type == EntryType.DIRECTORY ? mode | inheritedBits : mode)
            .setOwner(request.hasOwner() ? request.getOwner() : principal.user())
            .setGroup(inheritsGroup ? parent.getGroup() : principal.groups().getFirst());
    if (request.hasGroup()) {
      entry.setGroup(request.getGroup());
    }
    if (request.getHomeRoot()) {
      entry.setOwner(parent.getOwner()).setGroup(parent.getGroup()).setMode(parent.getMode());
    }
    AttributeRules.restrictCreationMode(entry, principal);
    return entry;
  }

  /** Adds the adopted source or the writer of the request. Returns the reply to a writer. */
  private ContentReply.@Nullable Builder addContent(
      Attributes.Builder file, EntryLocation location, long nowMicros) {
    if (adoption != null) {
      file.getContentBuilder().setVersion(1).addAllExtents(adoption.getExtentsList());
    } else if (request.hasContent()) {
      ContentWriter writer =
          Writers.createWriter(request.getContent().getWriter(), true, nowMicros).toBuilder()
              .setTemporaryName(request.getContent().getTemporaryName())
              .build();
      file.getContentBuilder().addWriters(writer);
      return ContentReplies.createWriterReply(
          file, writer, writer.getReservedKeysList(), location.toLocator());
    }
    return null;
  }
}
