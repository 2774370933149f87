package io.spatefs.chaos.history;

import static io.spatefs.chaos.history.ModelNode.UNKNOWN;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.FileContent;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.LocateReply;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.Status;
import io.spatefs.protocol.wire.XattrChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sequential specification: one operation applied to one state of the file system. */
final class ModelStep {
  private static final int SETGID = 02000;

  private final Operation operation;
  private final ClientRequest request;
  private final ModelPermissions permissions;
  private final HistoryFacts facts;
  private ModelNode root;
  private boolean firstLevelOnly;

  /** The operation fails with {@code status} or, if that is null, contradicts its reply. */
  private static final class StepFailure extends Exception {
    private final @Nullable Status status;

    StepFailure(@Nullable Status status) {
      super(null, null, false, false);
      this.status = status;
    }
  }

  private ModelStep(ModelNode root, Operation operation, HistoryFacts facts) {
    this.root = root;
    this.operation = operation;
    this.request = operation.request();
    this.permissions = new ModelPermissions(operation.caller());
    this.facts = facts;
  }

  /** Returns the state after {@code operation}, or null if {@code root} cannot yield its reply. */
  static @Nullable ModelNode applyOperation(
      ModelNode root, Operation operation, HistoryFacts facts) {
    return new ModelStep(root, operation, facts).computeResult();
  }

  /**
   * Returns the state after a recursive mkdir of unknown outcome that has created one directory.
   */
  static @Nullable ModelNode applyFirstLevel(
      ModelNode root, Operation operation, HistoryFacts facts) {
    ModelStep step = new ModelStep(root, operation, facts);
    step.firstLevelOnly = true;
    return step.computeResult();
  }

  private @Nullable ModelNode computeResult() {
    ClientReply reply = operation.reply();
    try {
      executeRequest();
      return reply == null || reply.getStatus() == Status.OK ? root : null;
    } catch (StepFailure failure) {
      return reply == null || reply.getStatus() == failure.status ? root : null;
    }
  }

  private static List<ByteString> splitPath(ByteString path) {
    List<ByteString> names = new ArrayList<>();
    for (String name : path.toStringUtf8().split("/")) {
      if (!name.isEmpty()) {
        names.add(ByteString.copyFromUtf8(name));
      }
    }
    return names;
  }

  private void executeRequest() throws StepFailure {
    List<ByteString> path = splitPath(request.getPath());
    switch (request.getOperationCase()) {
      case OPEN_FOR_WRITE -> openFile(path);
      case COMMIT_CONTENT -> commitEdit();
      case STAT, OPEN_FOR_READ -> readEntry(path);
      case LOCATE_ENTRY -> locateEntry();
      case LIST -> listDirectory(path);
      case CREATE -> createEntry(path, request.getCreate().getEntryType(), 0644);
      case MKDIR -> makeDirectories(path);
      case CREATE_SYMLINK -> createEntry(path, EntryType.SYMLINK, 0777);
      case RENAME -> renameEntry(path, splitPath(request.getRename().getDestination()));
      case LINK -> linkFile(path, splitPath(request.getLink().getDestination()));
      case DELETE -> deleteEntry(path);
      case SET_ATTRIBUTES -> setAttributes(path);
      case GET_CHILD_CHANGE_TIME -> {
        requireDirectory(resolveNode(path));
        putNode(path, matchReply(resolveNode(path)));
      }
      default ->
          throw new IllegalArgumentException("the model has no " + request.getOperationCase());
    }
  }

  private void readEntry(List<ByteString> path) throws StepFailure {
    ModelNode node = resolveNode(path);
    stopAtFollowedSymlink(path, node);
    ClientReply reply = operation.reply();
    if (request.getOpenForRead().getWithXattrs() && reply != null) {
      boolean readable = permissions.mayAccess(node, ModelPermissions.READ);
      requireMatch(
          node.attributes().getXattrsList().stream()
              .map(xattr -> readable ? xattr : xattr.toBuilder().clearValue().build())
              .toList()
              .equals(reply.getXattrsList()));
    }
    requireMatch(
        !request.hasOpenForRead()
            || reply == null
            || reply.getStatus() != Status.OK
            || ModelContents.matchesReply(node.attributes(), reply.getContent()));
    putNode(path, matchReply(node));
  }

  private void locateEntry() throws StepFailure {
    ClientReply reply = Objects.requireNonNull(operation.reply());
    long handleAgeMicros = reply.getTimestampMicros() - request.getHandles(0).getIssueMicros();
    require(
        reply.getStatus() == Status.OK || handleAgeMicros < TimeUnit.DAYS.toMicros(1),
        Status.PERMISSION_DENIED);
    LocateReply location = reply.getLocation();
    List<ByteString> path = new ArrayList<>();
    ModelNode node = root.findDescendant(request.getExpectedId(), path);
    switch (location.getResult()) {
      case FOUND ->
          requireMatch(
              node != null
                  && path.equals(
                      location.getPath().getLocatorsList().stream()
                          .map(EntryLocator::getName)
                          .toList()));
      // An inode outlives its last path until the names below a deleted directory are reclaimed.
      case INODE -> requireMatch(node == null || node.getLinkKey() != 0);
      case DELETED -> requireMatch(node == null);
      default -> {
        // The other results state nothing.
        return;
      }
    }
    if (node != null) {
      putNode(path, matchReply(node));
    }
  }

  private void listDirectory(List<ByteString> path) throws StepFailure {
    ModelNode directory = resolveNode(path);
    requireDirectory(directory);
    requireExpectedId(directory);
    requirePermission(permissions.mayAccess(directory, ModelPermissions.READ));
    ByteString encoded = Objects.requireNonNull(operation.reply()).getPage();
    ListingPage page = Messages.parse(ListingPage.parser(), encoded);
    int nameCount = page.getNamesCount();
    requireMatch(request.getList().getLimit() == 0 || nameCount <= request.getList().getLimit());
    var remaining =
        directory
            .children()
            .tailMap(request.getList().getStartAfter(), false)
            .entrySet()
            .iterator();
    for (int index = 0; index < nameCount; index++) {
      requireMatch(remaining.hasNext());
      Map.Entry<ByteString, ModelNode> child = remaining.next();
      requireMatch(child.getKey().equals(page.getNames(index)));
      EntryRow observed = Messages.parse(EntryRow.parser(), page.getAttributes(index));
      List<ByteString> childPath = Stream.concat(path.stream(), Stream.of(child.getKey())).toList();
      if (permissions.mayAccess(directory, ModelPermissions.EXECUTE)) {
        putNode(childPath, matchAttributes(getNode(childPath), observed));
      } else {
        putNode(childPath, matchIdAndType(getNode(childPath), observed));
      }
    }
    requireMatch(page.getHasMore() ? nameCount > 0 : !remaining.hasNext());
    EntryRow observed = directory.attributes().toBuilder().setId(page.getDirectoryId()).build();
    putNode(path, matchAttributes(getNode(path), observed));
  }

  /** Like {@link #matchAttributes}, for a {@code reported} entry that must have no other field. */
  private ModelNode matchIdAndType(ModelNode node, EntryRow reported) throws StepFailure {
    EntryRow known = node.attributes();
    // A mask of wall-clock times sets the atime to 0.
    requireMatch(reported.getAtimeMicros() == 0);
    requireMatch(
        reported.toBuilder()
            .clearAtimeMicros()
            .build()
            .equals(
                EntryRow.newBuilder().setId(reported.getId()).setType(known.getType()).build()));
    requireMatch(
        known.getId() == UNKNOWN
            ? !facts.isAcknowledged(reported.getId())
            : known.getId() == reported.getId());
    return node.withAttributes(known.toBuilder().setId(reported.getId()).build());
  }

  /** A recursive mkdir creates, at one instant, the missing names before its missing_depth. */
  private void makeDirectories(List<ByteString> path) throws StepFailure {
    ClientReply reply = operation.reply();
    boolean partial =
        reply != null && reply.getStatus() == Status.OK && reply.getMissingDepth() != 0;
    for (int depth = 1; depth < path.size() && request.getMkdir().getRecursive(); depth++) {
      List<ByteString> ancestor = path.subList(0, depth);
      if (depth > request.getMkdir().getRequiredDepth() && findNode(ancestor) == null) {
        requirePermission(permissions.mayChangeChild(resolveParent(ancestor), null));
        requireMatch(operation.mayMutate());
        ModelNode created = createNode(ancestor, EntryType.DIRECTORY, 0755, 0300);
        boolean last = reply == null ? firstLevelOnly : depth + 1 == reply.getMissingDepth();
        putNode(ancestor, last ? matchReply(created) : created);
        if (last) {
          return;
        }
      }
    }
    requireMatch(!partial);
    createEntry(path, EntryType.DIRECTORY, 0755);
  }

  private void createEntry(List<ByteString> path, EntryType type, int defaultMode)
      throws StepFailure {
    ModelNode existing = findNode(path);
    ClientReply reply = operation.reply();
    if (existing != null
        && reply != null
        && reply.getStatus() == Status.ALREADY_EXISTS
        && !reply.getAttributes().isEmpty()) {
      putNode(path, matchReply(existing));
    }
    require(existing == null || request.getCreate().getReplace(), Status.ALREADY_EXISTS);
    require(existing == null || !existing.isDirectory(), Status.IS_DIRECTORY);
    ModelNode parent = resolveParent(path);
    if (existing != null) {
      stopAtFollowedSymlink(path, existing);
      requirePermission(
          !request.getCreate().getRequireWritable()
              || permissions.mayAccess(existing, ModelPermissions.WRITE));
    }
    requirePermission(permissions.mayChangeChild(parent, existing));
    putNode(path, matchReply(createNode(path, type, defaultMode, 0)));
    countRemovedName(existing);
  }

  private ModelNode createNode(
      List<ByteString> path, EntryType type, int defaultMode, int addedModeBits)
      throws StepFailure {
    ModelNode parent = resolveParent(path);
    Principal caller = operation.caller();
    NewEntry options = ClientRequests.getNewEntry(request);
    requirePermission(caller.superuser() || !EntryTypes.isDevice(type));
    boolean inheritsGroup =
        options.getInheritGroup()
            || (parent.attributes().getMode() & SETGID) != 0
            || caller.groups().isEmpty();
    EntryRow.Builder created =
        EntryRow.newBuilder()
            .setId(UNKNOWN)
            .setType(type)
            .setMode((options.hasMode() ? options.getMode() : defaultMode) | addedModeBits)
            .setOwner(caller.user())
            .setGroup(inheritsGroup ? parent.attributes().getGroup() : caller.groups().get(0))
            .setSize(request.getCreate().getSize())
            .setDevice(request.getCreate().getDevice())
            .setMtimeMicros(UNKNOWN)
            .setCtimeMicros(UNKNOWN);
    if (type == EntryType.SYMLINK) {
      created
          .setSymlinkTargetBytes(request.getCreateSymlink().getTarget())
          .setNamespaceTarget(request.getCreateSymlink().getNamespaceTarget())
          .setSize(FileNames.unescape(created.getSymlinkTarget()).length);
    } else if (type == EntryType.DIRECTORY) {
      created.setMode(created.getMode() | (parent.attributes().getMode() & SETGID));
    } else if ((created.getMode() & 010) != 0 && !permissions.isInGroup(created.getGroup())) {
      created.setMode(created.getMode() & ~SETGID);
    }
    if (request.getMkdir().getHomeRoot() && path.size() == 1) {
      EntryRow inherited = parent.attributes();
      created
          .setOwner(inherited.getOwner())
          .setGroup(inherited.getGroup())
          .setMode(inherited.getMode());
    }
    return ModelNode.fromAttributes(created.build());
  }

  private void deleteEntry(List<ByteString> path) throws StepFailure {
    require(!path.isEmpty(), Status.INVALID_ARGUMENT);
    ModelNode node = resolveNode(path);
    requireExpectedId(node);
    requirePermission(permissions.mayChangeChild(resolveParent(path), node));
    require(request.getDelete().getRecursive() || node.children().isEmpty(), Status.NOT_EMPTY);
    requirePermission(permissions.mayDeleteSubtree(node));
    ModelNode removed = matchReply(node);
    putNode(path, null);
    countRemovedName(removed);
  }

  private void linkFile(List<ByteString> source, List<ByteString> destination) throws StepFailure {
    ModelNode file = resolveNode(source);
    requireExpectedId(file);
    require(!file.isDirectory(), Status.IS_DIRECTORY);
    require(findNode(destination) == null, Status.ALREADY_EXISTS);
    requirePermission(
        permissions.mayChangeChild(resolveParent(destination), null) && permissions.mayLink(file));
    ModelNode linked =
        changeLinkCount(
            file.getLinkKey() != 0
                ? file
                : file.withLinkKey(
                    operation.startNanos() * 64 + operation.client() | Long.MIN_VALUE),
            1);
    putNode(source, linked);
    putNode(destination, linked);
    putNode(destination, matchReply(linked));
  }

  private void countRemovedName(@Nullable ModelNode removed) {
    if (removed != null && removed.getLinkKey() != 0) {
      root = root.withLinkedFile(changeLinkCount(removed, -1));
    }
  }

  private static ModelNode changeLinkCount(ModelNode file, int difference) {
    EntryRow attributes = file.attributes();
    return file.withAttributes(
        attributes.toBuilder()
            .setLinkCount(attributes.getLinkCount() + difference)
            .setCtimeMicros(UNKNOWN)
            .build());
  }

  private void renameEntry(List<ByteString> source, List<ByteString> destination)
      throws StepFailure {
    require(!source.isEmpty() && !destination.isEmpty(), Status.INVALID_ARGUMENT);
    ModelNode node = resolveNode(source);
    ModelNode replaced = findNode(destination);
    long expectedId = request.getRename().getExpectedDestinationId();
    boolean expected =
        expectedId == 0 || (replaced != null && expectedId == replaced.attributes().getId());
    if (source.equals(destination)) {
      require(expected, Status.ID_MISMATCH);
      require(request.getRename().getReplace(), Status.ALREADY_EXISTS);
      putNode(source, matchReply(node));
      return;
    }
    require(Collections.indexOfSubList(destination, source) != 0, Status.INVALID_ARGUMENT);
    requirePermission(permissions.mayChangeChild(resolveParent(source), node));
    requirePermission(permissions.mayChangeChild(resolveParent(destination), null));
    require(expected, Status.ID_MISMATCH);
    if (replaced != null) {
      require(request.getRename().getReplace(), Status.ALREADY_EXISTS);
      require(!node.isDirectory() || replaced.isDirectory(), Status.NOT_DIRECTORY);
      require(node.isDirectory() || !replaced.isDirectory(), Status.IS_DIRECTORY);
      if (node.getLinkKey() != 0 && node.getLinkKey() == replaced.getLinkKey()) {
        putNode(source, matchReply(node));
        return;
      }
      requirePermission(permissions.mayChangeChild(resolveParent(destination), replaced));
      require(replaced.children().isEmpty(), Status.NOT_EMPTY);
    }
    EntryRow.Builder moved = node.attributes().toBuilder();
    ModelNode matched =
        matchReply(
            node.withAttributes(
                (node.getLinkKey() != 0 ? moved : moved.setCtimeMicros(UNKNOWN)).build()));
    putNode(source, null);
    putNode(destination, matched);
    countRemovedName(replaced);
  }

  private void setAttributes(List<ByteString> path) throws StepFailure {
    ModelNode node = resolveNode(path);
    stopAtFollowedSymlink(path, node);
    requireExpectedId(node);
    require(!request.getSetAttributes().hasSize() || !node.isDirectory(), Status.IS_DIRECTORY);
    require(
        !request.getSetAttributes().hasSize() || node.attributes().getType() == EntryType.FILE,
        Status.INVALID_ARGUMENT);
    requirePermission(permissions.maySetAttributes(node, request.getSetAttributes()));
    EntryRow changed =
        ModelChanges.applyChanges(node.attributes(), request.getSetAttributes(), permissions);
    if (request.getSetAttributes().hasXattrChange()) {
      requirePermission(permissions.mayChangeXattr(node));
      XattrChange change = request.getSetAttributes().getXattrChange();
      boolean exists = ModelChanges.hasXattr(changed, change.getXattr().getName());
      require(
          !change.hasExpectExisting() || change.getExpectExisting() == exists,
          exists ? Status.ALREADY_EXISTS : Status.XATTR_NOT_FOUND);
      changed = ModelChanges.putXattr(changed, change.getXattr());
    }
    putNode(path, matchReply(node.withAttributes(changed)));
  }

  private void openFile(List<ByteString> path) throws StepFailure {
    ModelNode node = resolveNode(path);
    stopAtFollowedSymlink(path, node);
    require(!node.isDirectory(), Status.IS_DIRECTORY);
    require(node.attributes().getType() == EntryType.FILE, Status.INVALID_ARGUMENT);
    requirePermission(permissions.mayAccess(node, ModelPermissions.WRITE));
    putNode(path, matchReply(applyEdit(node)));
  }

  /** A writer follows its file. Edits of a deleted file may succeed until it is reclaimed. */
  private void commitEdit() throws StepFailure {
    ClientReply reply = operation.reply();
    List<ByteString> path = new ArrayList<>();
    ModelNode file = root.findDescendant(request.getExpectedId(), path);
    if (file == null) {
      require(reply != null && reply.getStatus() == Status.OK, Status.NOT_FOUND);
    } else if (request.getCommitContent().getDeferred()) {
      // It changes only the writers, which the model lacks, and its reply has no attributes.
      require(!request.getCommitContent().hasEdit(), Status.INVALID_ARGUMENT);
    } else if (reply == null || reply.getContent().getResult() == ContentReply.Result.APPLIED) {
      ModelNode edited = applyEdit(file);
      boolean setsTimes = request.getCommitContent().hasTimes() && permissions.isOwner(file);
      requireMatch(reply == null || reply.getContent().getTimesApplied() == setsTimes);
      if (setsTimes) {
        edited =
            edited.withAttributes(
                ModelChanges.applyChanges(
                    edited.attributes(), ClientRequests.getAttributeChanges(request), permissions));
      }
      putNode(path, matchReply(edited));
    }
  }

  /** The model has the size, times and inline bytes of a file. */
  private ModelNode applyEdit(ModelNode file) {
    if (!request.getOpenForWrite().hasEdit() && !request.getCommitContent().hasEdit()) {
      return file;
    }
    ContentEdit edit =
        request.hasOpenForWrite()
            ? request.getOpenForWrite().getEdit()
            : request.getCommitContent().getEdit();
    long size =
        Math.min(
            file.attributes().getSize(),
            edit.hasTruncatedSize() ? edit.getTruncatedSize() : Long.MAX_VALUE);
    FileContent content = ModelContents.applyEdit(file.attributes(), edit, size);
    size = edit.getAppend() ? size + edit.getMinSize() : Math.max(size, edit.getMinSize());
    return file.withAttributes(
        file.attributes().toBuilder()
            .setSize(size)
            .setContent(content)
            .setMode(permissions.getModeAfterWrite(file.attributes()))
            .setMtimeMicros(UNKNOWN)
            .clearMtimeExtraNanos()
            .setCtimeMicros(UNKNOWN)
            .build());
  }

  private ModelNode resolveParent(List<ByteString> path) throws StepFailure {
    return resolveNode(path.subList(0, path.size() - 1));
  }

  private ModelNode resolveNode(List<ByteString> path) throws StepFailure {
    ModelNode node = findNode(path);
    if (node == null) {
      throw new StepFailure(Status.NOT_FOUND);
    }
    return node;
  }

  /** Returns null if only the last name of {@code path} is missing. */
  private @Nullable ModelNode findNode(List<ByteString> path) throws StepFailure {
    ModelNode node = root;
    for (ByteString name : path) {
      if (node == null) {
        throw new StepFailure(Status.NOT_FOUND);
      }
      requireDirectory(node);
      requirePermission(permissions.mayAccess(node, ModelPermissions.EXECUTE));
      node = node.children().get(name);
    }
    return node;
  }

  private void stopAtFollowedSymlink(List<ByteString> path, ModelNode node) throws StepFailure {
    if (request.getFollowSymlink() && node.attributes().getType() == EntryType.SYMLINK) {
      requirePermission(
          !ClientRequests.isMutation(request)
              || permissions.mayWriteThroughLink(resolveParent(path), node));
      requireDirectory(node);
    }
  }

  /** The error names the target of a symbolic link, and none for a file. */
  private void requireDirectory(ModelNode node) throws StepFailure {
    ClientReply reply = operation.reply();
    if (!node.isDirectory() && reply != null) {
      requireMatch(reply.getSymlink().getTarget().equals(node.attributes().getSymlinkTarget()));
    }
    require(node.isDirectory(), Status.NOT_DIRECTORY);
  }

  private void putNode(List<ByteString> path, @Nullable ModelNode node) {
    root = root.withDescendant(path, node);
    if (node != null && node.getLinkKey() != 0) {
      root = root.withLinkedFile(node);
    }
  }

  /** Returns a node that is known to exist, whatever the caller's permissions. */
  private ModelNode getNode(List<ByteString> path) {
    ModelNode node = root;
    for (ByteString name : path) {
      node = Objects.requireNonNull(node.children().get(name));
    }
    return node;
  }

  private ModelNode matchReply(ModelNode node) throws StepFailure {
    ClientReply reply = operation.reply();
    return reply == null
        ? node
        : matchAttributes(node, Messages.parse(EntryRow.parser(), reply.getAttributes()));
  }

  /** Returns {@code node} with its unknown fields taken from {@code reported}. */
  private ModelNode matchAttributes(ModelNode node, EntryRow reported) throws StepFailure {
    // A stat has only the count of the extended attributes, and no contents.
    EntryRow.Builder completed =
        ModelNode.fromAttributes(reported).attributes().toBuilder()
            .addAllXattrs(node.attributes().getXattrsList())
            .setCreationTimeMicros(node.getLinkKey());
    if (node.attributes().hasContent()) {
      completed.setContent(node.attributes().getContent());
    }
    EntryRow observed = completed.build();
    requireMatch(
        node.getLinkKey() == 0
            || facts.overlapsRecursiveDelete(operation)
            || observed.getLinkCount() == root.countNames(node.getLinkKey()));
    if (observed.equals(node.attributes())) {
      return node;
    }
    EntryRow.Builder expected = node.attributes().toBuilder();
    if (expected.getId() == UNKNOWN) {
      boolean ownReply = operation.isCreation();
      requireMatch(ownReply || !facts.isAcknowledged(observed.getId()));
      expected.setId(observed.getId());
    }
    if (expected.getMtimeMicros() == UNKNOWN) {
      expected.setMtimeMicros(observed.getMtimeMicros());
    }
    if (expected.getAtimeMicros() == UNKNOWN) {
      expected.setAtimeMicros(observed.getAtimeMicros());
    }
    if (expected.getCtimeMicros() == UNKNOWN) {
      expected.setCtimeMicros(observed.getCtimeMicros());
    }
    // The names below a deleted directory count until they are reclaimed, during its delete.
    if (node.getLinkKey() != 0 && observed.getLinkCount() < expected.getLinkCount()) {
      expected.setLinkCount(Math.max(observed.getLinkCount(), root.countNames(node.getLinkKey())));
    }
    requireMatch(expected.build().equals(observed));
    return node.withAttributes(observed);
  }

  /** A caller learns an id from an earlier reply, so an unknown id never equals expected_id. */
  private void requireExpectedId(ModelNode node) throws StepFailure {
    long expectedId = request.getExpectedId();
    require(expectedId == 0 || expectedId == node.attributes().getId(), Status.ID_MISMATCH);
  }

  private static void requirePermission(boolean permitted) throws StepFailure {
    require(permitted, Status.PERMISSION_DENIED);
  }

  private static void requireMatch(boolean matches) throws StepFailure {
    require(matches, null);
  }

  private static void require(boolean condition, @Nullable Status error) throws StepFailure {
    if (!condition) {
      throw new StepFailure(error);
    }
  }
}
