package io.spatefs.namenode.operation;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.PartitionReply;
import io.spatefs.protocol.wire.PartitionRequest;
import io.spatefs.protocol.wire.RelayedRequest;
import io.spatefs.protocol.wire.Status;
import java.time.Duration;
import java.util.function.Supplier;

/** A client's operation on a path. */
abstract class ClientTask extends Task<ClientReply.Builder> {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  final Principal principal;
  final SpatePath path;
  ClientRequest request;
  private int redirectPartition;
  private boolean executed;

  /** Throws {@link OperationException} if the request is malformed. */
  ClientTask(ClientCall call) {
    super(call.driver(), call.request().getPartition(), call.responder());
    this.request = call.request();
    this.principal = call.principal();
    this.path = decodePath(request.getPath());
    requireArgument(
        partitionIndex >= 0 && partitionIndex < instance.options.partitionCount(),
        "partition is out of range");
    requireArgument((request.getMode() & ~07777) == 0, "mode must be from 0 to 07777");
  }

  static ClientTask create(ClientCall call) {
    return switch (call.request().getType()) {
      case STAT -> new Stat(call);
      case LIST -> new ListDirectory(call);
      case GET_CHILD_CHANGE_TIME -> new GetChildChangeTime(call);
      case CREATE -> new Create(call, EntryType.FILE, 0644);
      case MKDIR -> new Create(call, EntryType.DIRECTORY, 0755);
      case CREATE_SYMLINK -> new Create(call, EntryType.SYMLINK, 0777);
      case RENAME -> new Rename(call);
      case DELETE -> new Delete(call);
      case SET_ATTRIBUTES -> new SetAttributes(call);
      case OPEN_FOR_READ -> new OpenForRead(call);
      case OPEN_FOR_WRITE -> new OpenForWrite(call);
      case COMMIT_CONTENT -> new CommitContent(call);
      case COLLECT_GARBAGE -> new CollectGarbage(call);
      case READ_EXTENT_PAGE -> new ReadExtentPage(call);
      case PIN_FILES -> new PinFiles(call);
      case LIST_CONTENT_RECORDS -> new ListContentRecords(call);
      case MAINTAIN_CONTENT -> new MaintainContent(call);
      default ->
          throw new OperationException(
              Status.INVALID_ARGUMENT, "unknown operation type " + call.request().getTypeValue());
    };
  }

  static SpatePath decodePath(ByteString encoded) {
    try {
      return SpatePath.decode(encoded);
    } catch (IllegalArgumentException e) {
      throw new OperationException(Status.INVALID_PATH, String.valueOf(e.getMessage()));
    }
  }

  static void requireArgument(boolean condition, String message) {
    if (!condition) {
      throw new OperationException(Status.INVALID_ARGUMENT, message);
    }
  }

  /** Runs a check that throws {@link IllegalArgumentException} for a malformed request. */
  static void validateArgument(Runnable check) {
    parseArgument(
        () -> {
          check.run();
          return true;
        });
  }

  /** Like {@link #validateArgument}, for a check that has a result. */
  static <T> T parseArgument(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new OperationException(Status.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the name of the entry at {@code entryPath} in its parent. */
  static Name getEntryName(SpatePath entryPath) {
    return entryPath.isRoot()
        ? Name.MIN
        : new Name(entryPath.getNameBytes(entryPath.getDepth() - 1));
  }

  /** Resolves the searchable directory that holds the entry at {@link #path}. */
  final Attributes resolveParent() {
    Attributes parent = resolveExpectedParent(path, request.getExpectedParentId());
    return requirePartition(parent, path.getDepth() - 1);
  }

  /** Unless {@code expectedId} is 0, a missing parent is a mismatch too. */
  final Attributes resolveExpectedParent(SpatePath child, long expectedId) {
    try {
      Attributes parent = driver.reader.resolveParent(this, principal, child);
      requireId(expectedId, parent);
      return parent;
    } catch (OperationException e) {
      boolean missing = e.status == Status.NOT_FOUND || e.status == Status.NOT_DIRECTORY;
      throw missing && expectedId != 0 ? new OperationException(Status.ID_MISMATCH) : e;
    }
  }

  /** Resolves the directory at {@link #path}. */
  final Attributes resolveDirectory() {
    return requirePartition(
        driver.reader.resolveDirectory(this, principal, path, path.getDepth()), path.getDepth());
  }

  /** Applies {@code follow_symlink} to the entry at {@link #path}. */
  final void stopAtFollowedSymlink(Attributes parent, Attributes entry) {
    if (request.getFollowSymlink() && entry.getType() == EntryType.SYMLINK) {
      if (this instanceof MutationTask) {
        Permissions.requireTrustedLink(principal, parent, entry);
      }
      stopAtSymlink(path, entry);
    }
  }

  final void requireExpectedId(Attributes attributes) {
    requireId(request.getExpectedId(), attributes);
  }

  private static void requireId(long expectedId, Attributes attributes) {
    if (expectedId != 0 && expectedId != attributes.getId()) {
      throw new OperationException(Status.ID_MISMATCH);
    }
  }

  private Attributes requirePartition(Attributes directory, int depth) {
    redirectPartition = directory.getChildPartition();
    if (redirectPartition != partitionIndex) {
      throw new OperationException(Status.REDIRECT);
    }
    if (!executed) {
      executed = true;
      instance.meter.recordOperation(
          partitionIndex, this instanceof MutationTask, path, Math.max(0, depth));
    }
    return directory;
  }

  @Override
  public final long getPriority() {
    return request.getTimestampMicros() << 10
        | ((request.getSessionId() + request.getSequence()) & 1023);
  }

  @Override
  final Duration getTimeout() {
    return TIMEOUT;
  }

  @Override
  final ClientReply.Builder createError(Status status, String message) {
    var reply = ClientReply.newBuilder().setStatus(status).setMessage(message);
    return switch (status) {
      case REDIRECT -> reply.setRedirectPartition(redirectPartition);
      case NOT_FOUND -> reply.setMissingDepth(missingDepth);
      case NOT_DIRECTORY -> symlink == null ? reply : reply.setSymlink(symlink);
      default -> reply;
    };
  }

  @Override
  final PartitionRequest.Builder encodeRequest() {
    return PartitionRequest.newBuilder()
        .setHopCount(Math.max(0, request.getHopCount()))
        .setRelayed(
            RelayedRequest.newBuilder()
                .setRequest(request)
                .setUser(principal.user())
                .addAllGroups(principal.groups())
                .setSuperuser(principal.superuser()));
  }

  @Override
  final ClientReply.Builder decodeReply(PartitionReply reply) {
    return reply.getClientReply().toBuilder().setRoutingVersion(instance.getRouting().getVersion());
  }
}
