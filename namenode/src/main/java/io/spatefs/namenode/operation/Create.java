package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.content.ContentReplies;
import io.spatefs.namenode.content.ContentRequests;
import io.spatefs.protocol.AttributeRules;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RemovableSubtrees;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** Creates an entry of any type. */
final class Create extends MutationTask {
  private final EntryType type;
  private final int mode;
  private @Nullable ContentEdit adoption;

  Create(ClientCall call, EntryType type, int defaultMode) {
    super(call);
    requireArgument(
        request.getEntryType() == EntryType.FILE
            || (type == EntryType.FILE
                && EntryTypes.isSpecial(request.getEntryType())
                && request.getSize() == 0
                && !request.hasContent()
                && !request.getReplace()),
        "entry_type must be a FIFO, socket or device, created without size, writer or replace");
    this.type = type == EntryType.FILE ? request.getEntryType() : type;
    requireArgument(
        request.getDevice() == 0 || EntryTypes.isDevice(this.type),
        "only a device has a device number");
    this.mode = request.hasMode() ? request.getMode() : defaultMode;
    requireArgument(request.getSize() >= 0, "size must not be negative");
    requireArgument(
        !request.getInheritGroup() || (mode & Permissions.SET_GROUP_ID) == 0,
        "mode must not have the setgid bit if the entry takes its parent's group");
    requireArgument(
        request.getNamespaceTargetBytes().size() <= SpatePath.MAX_PATH_BYTES,
        "namespace_target is longer than a path");
    requireArgument(
        !request.getHomeRoot() || (type == EntryType.DIRECTORY && path.equals(SpatePath.HOME_ROOT)),
        "home_root is valid only for the directory /user");
    if (request.getContent().hasAdopted()) {
      // The garbage of a replaced file could be the very source that is adopted.
      requireArgument(
          type == EntryType.FILE && !request.getReplace() && !request.getContent().hasWriter(),
          "content.adopted is valid only for a file, without replace or a writer");
      adoption = Contents.createAdoption(request, principal);
    } else if (request.hasContent()) {
      requireArgument(
          type == EntryType.FILE && request.getSize() == 0,
          "only an empty file can be created with a writer");
      validateArgument(() -> ContentRequests.validateWriter(request.getContent().getWriter()));
    }
    if (type == EntryType.SYMLINK) {
      ByteString target = request.getDestination();
      requireArgument(target.isValidUtf8(), "a link target must be escaped as UTF-8");
      validateArgument(() -> FileNames.validateLinkTarget(target.toStringUtf8()));
    }
  }

  @Override
  ByteString apply() {
    Attributes parent = resolveParent();
    Name name = getEntryName(path);
    CachedEntry existing = driver.reader.lookUp(this, parent, name);
    Attributes replaced = existing.exists() ? existing.getAttributes() : null;
    if (type == EntryType.DIRECTORY) {
      existingAttributes = existing.getEncoded();
    }
    if (replaced == null) {
      Permissions.requireAccess(principal, parent, Permissions.WRITE);
    } else {
      Replacement.requireCompatible(type, replaced, request.getReplace() && type == EntryType.FILE);
      stopAtFollowedSymlink(parent, replaced);
      Permissions.requireRemovable(principal, parent, replaced);
      if (request.getRequireWritable()) {
        Permissions.requireAccess(principal, replaced, Permissions.WRITE);
      }
    }
    Permissions.require(
        principal.superuser()
            || !(EntryTypes.isDevice(type) || request.hasOwner() || request.hasGroup()));
    if (request.getContent().hasWriter() && !request.getContent().getTemporaryName().isEmpty()) {
      name = Contents.decodeName(request.getContent().getTemporaryName());
      replaced = null;
      if (driver.reader.lookUp(this, parent, name).exists()) {
        throw new OperationException(Status.ALREADY_EXISTS, "content.temporary_name exists");
      }
    }
    Attributes.Builder attributes = createIdentity(parent);
    guard.prepareCreation(path, parent, attributes);
    driver.writer.prepare(this, parent, name);

    long nowMicros = instance.clock.issueMicros();
    if (replaced != null) {
      driver.writer.dispose(getPartition(), replaced);
    }
    driver.writer.recordChildChange(getPartition(), parent, nowMicros);
    if (type == EntryType.DIRECTORY) {
      getPartition().openDirectory(parent).setPathHash(path.getParent().hashCode());
    }
    return driver.writer.put(
        this, parent, name, completeAttributes(attributes, parent, name, nowMicros));
  }

  /** Returns the type, mode, owner and group. */
  private Attributes.Builder createIdentity(Attributes parent) {
    int inheritedBits = parent.getMode() & Permissions.SET_GROUP_ID;
    Attributes.Builder attributes =
        Attributes.newBuilder()
            .setType(type)
            .setMode(type == EntryType.DIRECTORY ? mode | inheritedBits : mode)
            .setOwner(principal.user())
            .setGroup(
                request.getInheritGroup() || inheritedBits != 0 || principal.groups().isEmpty()
                    ? parent.getGroup()
                    : principal.groups().getFirst());
    if (request.hasOwner()) {
      attributes.setOwner(request.getOwner());
    }
    if (request.hasGroup()) {
      attributes.setGroup(request.getGroup());
    }
    if (request.getHomeRoot()) {
      attributes.setOwner(parent.getOwner()).setGroup(parent.getGroup()).setMode(parent.getMode());
    }
    AttributeRules.restrictCreationMode(attributes, principal);
    return attributes.setOwnerRemovable(RemovableSubtrees.isEligible(attributes));
  }

  private Attributes completeAttributes(
      Attributes.Builder attributes, Attributes parent, Name name, long nowMicros) {
    attributes
        .setId(getPartition().getLog().allocateId())
        .setMtimeMicros(nowMicros)
        .setCtimeMicros(nowMicros);
    switch (type) {
      case DIRECTORY ->
          attributes
              .setBirthMicros(nowMicros)
              .setChildPartition(
                  Partitioning.hashDirectory(path, instance.options.partitionCount()));
      case SYMLINK ->
          attributes
              .setSymlinkTargetBytes(request.getDestination())
              .setNamespaceTarget(request.getNamespaceTarget())
              .setSize(FileNames.unescape(attributes.getSymlinkTarget()).length);
      default -> attributes.setSize(request.getSize()).setDevice(request.getDevice());
    }
    if (adoption != null) {
      attributes.getContentBuilder().setVersion(1).addAllExtents(adoption.getExtentsList());
    } else if (request.hasContent()) {
      ContentWriter writer =
          Writers.createWriter(request.getContent().getWriter(), true, nowMicros).toBuilder()
              .setTemporaryName(request.getContent().getTemporaryName())
              .build();
      attributes.getContentBuilder().addWriters(writer);
      contentReply =
          ContentReplies.createWriterReply(
                  attributes,
                  writer,
                  writer.getReservedKeysList(),
                  Contents.locateEntry(parent, name))
              .build();
    }
    return attributes.build();
  }
}
