package io.spatefs.client;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.LinkRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.OperationType;
import java.nio.charset.StandardCharsets;

/** Builds requests. Options such as {@code setExpectedId} are set on the returned builder. */
public final class Requests {
  public static final int DEFAULT_FILE_MODE = 0644;
  public static final int DEFAULT_DIRECTORY_MODE = 0755;
  public static final int DEFAULT_PAGE_SIZE = 1_000;

  private Requests() {}

  public static ClientRequest.Builder stat(SpatePath path) {
    return createBuilder(OperationType.STAT, path);
  }

  /** Requests the first page of a listing. */
  public static ClientRequest.Builder list(SpatePath directory, int limit) {
    return createBuilder(OperationType.LIST, directory).setLimit(limit);
  }

  /**
   * Requests the page after {@code previous}; {@code ID_MISMATCH} if the directory was replaced.
   */
  public static ClientRequest.Builder listAfter(
      SpatePath directory, int limit, ListingPage previous) {
    return list(directory, limit)
        .setExpectedId(previous.getDirectoryId())
        .setStartAfter(previous.getNames(previous.getNamesCount() - 1));
  }

  public static ClientRequest.Builder create(SpatePath path, int mode, boolean replace) {
    return createBuilder(OperationType.CREATE, path).setMode(mode).setReplace(replace);
  }

  /**
   * Creates a FIFO, socket or device. {@code device} is the st_rdev of a device, and otherwise 0.
   */
  public static ClientRequest.Builder createSpecialFile(
      SpatePath path, EntryType type, int mode, long device) {
    return create(path, mode, false).setEntryType(type).setDevice(device);
  }

  public static ClientRequest.Builder mkdir(SpatePath path, int mode) {
    return createBuilder(OperationType.MKDIR, path).setMode(mode);
  }

  public static ClientRequest.Builder createSymlink(SpatePath path, String target) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(target)) {
      throw new IllegalArgumentException("target has an unpaired surrogate");
    }
    return createBuilder(OperationType.CREATE_SYMLINK, path)
        .setDestination(ByteString.copyFromUtf8(target));
  }

  /** Also records the path in the namespace for which a target below a mount point stands. */
  public static ClientRequest.Builder createSymlink(
      SpatePath path, String target, MountPoints mountPoints) {
    return createSymlink(path, target).setNamespaceTarget(mountPoints.findNamespaceTarget(target));
  }

  public static ClientRequest.Builder rename(
      SpatePath source, SpatePath destination, boolean replace) {
    return createBuilder(OperationType.RENAME, source)
        .setDestination(destination.encode())
        .setReplace(replace);
  }

  /** Gives the file at {@code existing} the additional name {@code destination}. */
  public static ClientRequest.Builder link(SpatePath existing, SpatePath destination) {
    return createBuilder(OperationType.LINK, existing)
        .setLink(LinkRequest.newBuilder().setDestination(destination.encode()));
  }

  public static ClientRequest.Builder delete(SpatePath path, boolean recursive) {
    return createBuilder(OperationType.DELETE, path).setRecursive(recursive);
  }

  /** Changes the attributes that are then set on the builder. */
  public static ClientRequest.Builder setAttributes(SpatePath path) {
    return createBuilder(OperationType.SET_ATTRIBUTES, path);
  }

  /** The reply's {@code xattrs} have values if the caller may read the entry. */
  public static ClientRequest.Builder getXattrs(SpatePath path) {
    return openForRead(path).setWithXattrs(true);
  }

  public static ClientRequest.Builder setXattr(SpatePath path, String name, ByteString value) {
    ClientRequest.Builder request = setAttributes(path);
    request.getXattrChangeBuilder().getXattrBuilder().setName(name).setValue(value);
    return request;
  }

  public static ClientRequest.Builder removeXattr(SpatePath path, String name) {
    ClientRequest.Builder request = setAttributes(path);
    request.getXattrChangeBuilder().setExpectExisting(true).getXattrBuilder().setName(name);
    return request;
  }

  public static ClientRequest.Builder getChildChangeTime(SpatePath directory) {
    return createBuilder(OperationType.GET_CHILD_CHANGE_TIME, directory);
  }

  public static ClientRequest.Builder openForRead(SpatePath path) {
    return createBuilder(OperationType.OPEN_FOR_READ, path);
  }

  public static ClientRequest.Builder openForWrite(SpatePath path, boolean truncate) {
    ClientRequest.Builder request = createBuilder(OperationType.OPEN_FOR_WRITE, path);
    if (truncate) {
      request.getContentBuilder().getEditBuilder().setTruncatedSize(0);
    }
    return request;
  }

  /** Returns where a request for {@code path} ran, after any symbolic links were followed. */
  public static SpatePath getResolvedPath(SpatePath path, ClientReply reply) {
    return reply.getResolvedPath().isEmpty() ? path : SpatePath.decode(reply.getResolvedPath());
  }

  public static SpatePath getResolvedPath(ClientRequest.Builder request, ClientReply reply) {
    return getResolvedPath(SpatePath.decode(request.getPath()), reply);
  }

  private static ClientRequest.Builder createBuilder(OperationType type, SpatePath path) {
    return ClientRequest.newBuilder().setType(type).setPath(path.encode());
  }
}
