package io.spatefs.client;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CreateRequest;
import io.spatefs.protocol.wire.CreateSymlinkRequest;
import io.spatefs.protocol.wire.DeleteRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.EntryPath;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.LinkRequest;
import io.spatefs.protocol.wire.ListRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.LocateRequest;
import io.spatefs.protocol.wire.MkdirRequest;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.OpenForReadRequest;
import io.spatefs.protocol.wire.OpenForWriteRequest;
import io.spatefs.protocol.wire.RenameRequest;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Builds requests. Options such as {@code setExpectedId} are set on the returned builder. */
public final class Requests {
  public static final int DEFAULT_FILE_MODE = 0644;
  public static final int DEFAULT_DIRECTORY_MODE = 0755;
  public static final int DEFAULT_PAGE_SIZE = 1_000;

  public static final int LARGE_PAGE_SIZE = 10_000;

  private Requests() {}

  /** Asks the owner of {@code partition} for the entry counts of all its partitions. */
  public static ClientRequest.Builder countEntries(int partition) {
    return addressPartition(partition).setCountEntries(NoArguments.getDefaultInstance());
  }

  /** Starts a request that has no path, for the owner of {@code partition}. */
  public static ClientRequest.Builder addressPartition(int partition) {
    return ClientRequest.newBuilder()
        .setPath(SpatePath.ROOT.encode())
        .setLocator(EntryLocator.newBuilder().setPartition(partition));
  }

  public static ClientRequest.Builder stat(SpatePath path) {
    return createBuilder(path).setStat(NoArguments.getDefaultInstance());
  }

  /** Requests the first page of a listing. */
  public static ClientRequest.Builder list(SpatePath directory, int limit) {
    return list(directory, limit, ByteString.EMPTY);
  }

  public static ClientRequest.Builder list(SpatePath directory, int limit, ByteString startAfter) {
    return createBuilder(directory)
        .setList(ListRequest.newBuilder().setLimit(limit).setStartAfter(startAfter));
  }

  /**
   * Returns the limit for the page after {@code previous} of a caller that reads to the end. A page
   * holds only {@link #DEFAULT_PAGE_SIZE} subdirectories or links, so more would be read in vain.
   */
  public static int selectNextPageSize(ListingPage previous) {
    return previous.getHasSubdirectory() || previous.getHasLink()
        ? DEFAULT_PAGE_SIZE
        : LARGE_PAGE_SIZE;
  }

  /**
   * Requests the page after {@code previous}; {@code ID_MISMATCH} if the directory was replaced.
   */
  public static ClientRequest.Builder listAfter(
      SpatePath directory, int limit, ListingPage previous) {
    return list(directory, limit, previous.getNames(previous.getNamesCount() - 1))
        .setExpectedId(previous.getDirectoryId());
  }

  public static ClientRequest.Builder create(SpatePath path, int mode, boolean replace) {
    return create(path, mode, replace, UnaryOperator.identity());
  }

  public static ClientRequest.Builder create(
      SpatePath path, int mode, boolean replace, UnaryOperator<CreateRequest.Builder> options) {
    return createBuilder(path)
        .setCreate(
            options.apply(
                CreateRequest.newBuilder()
                    .setEntry(NewEntry.newBuilder().setMode(mode))
                    .setReplace(replace)));
  }

  /** Changes the options of the entry that {@code request} creates, and returns {@code request}. */
  public static ClientRequest.Builder withNewEntry(
      ClientRequest.Builder request, Consumer<NewEntry.Builder> options) {
    options.accept(ClientRequests.getNewEntryBuilder(request));
    return request;
  }

  /**
   * Creates a FIFO, socket or device. {@code device} is the st_rdev of a device, and otherwise 0.
   */
  public static ClientRequest.Builder createSpecialFile(
      SpatePath path, EntryType type, int mode, long device) {
    return create(path, mode, false, options -> options.setEntryType(type).setDevice(device));
  }

  public static ClientRequest.Builder mkdir(SpatePath path, int mode) {
    return mkdir(path, mode, UnaryOperator.identity());
  }

  public static ClientRequest.Builder mkdir(
      SpatePath path, int mode, UnaryOperator<MkdirRequest.Builder> options) {
    return createBuilder(path)
        .setMkdir(
            options.apply(MkdirRequest.newBuilder().setEntry(NewEntry.newBuilder().setMode(mode))));
  }

  /**
   * Returns one commit of {@code mkdir -p}, which creates none of the first {@code requiredDepth}
   * names. It has not reached {@code path} if its reply is {@code OK} with {@code missing_depth}.
   */
  public static ClientRequest.Builder mkdirs(SpatePath path, int mode, int requiredDepth) {
    return mkdir(path, mode, options -> options.setRecursive(true).setRequiredDepth(requiredDepth));
  }

  public static ClientRequest.Builder createSymlink(SpatePath path, String target) {
    return createSymlink(path, target, UnaryOperator.identity());
  }

  public static ClientRequest.Builder createSymlink(
      SpatePath path, String target, UnaryOperator<CreateSymlinkRequest.Builder> options) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(target)) {
      throw new IllegalArgumentException("target has an unpaired surrogate");
    }
    return createBuilder(path)
        .setCreateSymlink(
            options.apply(
                CreateSymlinkRequest.newBuilder().setTarget(ByteString.copyFromUtf8(target))));
  }

  /** Also records the path in the namespace for which a target below a mount point stands. */
  public static ClientRequest.Builder createSymlink(
      SpatePath path, String target, MountPoints mountPoints) {
    return createSymlink(
        path,
        target,
        options -> options.setNamespaceTarget(mountPoints.findNamespaceTarget(target)));
  }

  public static ClientRequest.Builder rename(
      SpatePath source, SpatePath destination, boolean replace) {
    return createBuilder(source)
        .setRename(
            RenameRequest.newBuilder().setDestination(destination.encode()).setReplace(replace));
  }

  /** Gives the file at {@code existing} the additional name {@code destination}. */
  public static ClientRequest.Builder link(SpatePath existing, SpatePath destination) {
    return createBuilder(existing)
        .setLink(LinkRequest.newBuilder().setDestination(destination.encode()));
  }

  public static ClientRequest.Builder delete(SpatePath path, boolean recursive) {
    return createBuilder(path).setDelete(DeleteRequest.newBuilder().setRecursive(recursive));
  }

  /** Changes the attributes that are then set on {@code getSetAttributesBuilder()}. */
  public static ClientRequest.Builder setAttributes(SpatePath path) {
    return setAttributes(path, UnaryOperator.identity());
  }

  public static ClientRequest.Builder setAttributes(
      SpatePath path, UnaryOperator<SetAttributesRequest.Builder> changes) {
    return createBuilder(path).setSetAttributes(changes.apply(SetAttributesRequest.newBuilder()));
  }

  /** The reply's {@code xattrs} have values if the caller may read the entry. */
  public static ClientRequest.Builder getXattrs(SpatePath path) {
    return createBuilder(path).setOpenForRead(OpenForReadRequest.newBuilder().setWithXattrs(true));
  }

  public static ClientRequest.Builder setXattr(SpatePath path, String name, ByteString value) {
    ClientRequest.Builder request = setAttributes(path);
    request
        .getSetAttributesBuilder()
        .getXattrChangeBuilder()
        .getXattrBuilder()
        .setName(name)
        .setValue(value);
    return request;
  }

  public static ClientRequest.Builder removeXattr(SpatePath path, String name) {
    ClientRequest.Builder request = setAttributes(path);
    request
        .getSetAttributesBuilder()
        .getXattrChangeBuilder()
        .setExpectExisting(true)
        .getXattrBuilder()
        .setName(name);
    return request;
  }

  public static ClientRequest.Builder getChildChangeTime(SpatePath directory) {
    return createBuilder(directory).setGetChildChangeTime(NoArguments.getDefaultInstance());
  }

  public static ClientRequest.Builder openForRead(SpatePath path) {
    return createBuilder(path).setOpenForRead(OpenForReadRequest.getDefaultInstance());
  }

  /** Like {@link #openForRead}, but a small file can then be read without another request. */
  public static ClientRequest.Builder openWithInlineBlobs(SpatePath path) {
    return createBuilder(path)
        .setOpenForRead(OpenForReadRequest.newBuilder().setWithInlineBlobs(true));
  }

  public static ClientRequest.Builder openForWrite(SpatePath path, boolean truncate) {
    ClientRequest.Builder request =
        createBuilder(path).setOpenForWrite(OpenForWriteRequest.getDefaultInstance());
    if (truncate) {
      request.getOpenForWriteBuilder().getEditBuilder().setTruncatedSize(0);
    }
    return request;
  }

  /**
   * Asks where the entry of {@code handle} is. It was at {@code path}, whose keys are {@code
   * lastPath}.
   */
  public static ClientRequest.Builder locateEntry(
      SpatePath path, EntryHandle handle, EntryPath lastPath) {
    return createBuilder(path)
        .setExpectedId(handle.getId())
        .addHandles(handle)
        .setWithHandle(true)
        .setLocateEntry(LocateRequest.newBuilder().setLastPath(lastPath));
  }

  /** Returns where a request for {@code path} ran, after any symbolic links were followed. */
  public static SpatePath getResolvedPath(SpatePath path, ClientReply reply) {
    return reply.getResolvedPath().isEmpty() ? path : SpatePath.decode(reply.getResolvedPath());
  }

  public static SpatePath getResolvedPath(ClientRequest.Builder request, ClientReply reply) {
    return getResolvedPath(SpatePath.decode(request.getPath()), reply);
  }

  private static ClientRequest.Builder createBuilder(SpatePath path) {
    return ClientRequest.newBuilder().setPath(path.encode());
  }
}
