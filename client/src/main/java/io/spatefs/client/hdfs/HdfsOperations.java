package io.spatefs.client.hdfs;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The semantics of HDFS, which the Hadoop file system and the WebHDFS gateway share. Which mutation
 * comes next depends only on the outcomes of earlier ones, never on a read, so that a call can be
 * repeated under {@link FileContents#withRequestIds}.
 */
public final class HdfsOperations {
  /** Spate has no blocks, but readers derive their split size from this. */
  public static final long BLOCK_SIZE = 128 << 20;

  private final FileContents contents;
  private final SpateClient client;

  /** The totals of a subtree. */
  public record Summary(long directoryCount, long fileCount, long length) {}

  public HdfsOperations(FileContents contents) {
    this.contents = contents;
    this.client = contents.getClient();
  }

  public static long getMtimeMillis(Attributes attributes) {
    return Math.floorDiv(attributes.getMtimeMicros(), 1000);
  }

  /** Lists a directory, or a file as one entry with an empty name. */
  public <T> Iterator<T> list(SpatePath path, Function<DirectoryEntry, T> converter)
      throws SpateException {
    try {
      return new ConvertedListing<>(client, path.toString(), converter);
    } catch (OperationFailedException e) {
      return List.of(converter.apply(getFileEntry(path, e))).iterator();
    }
  }

  /** Returns the entry with which to answer a listing that failed, or throws. */
  public DirectoryEntry getFileEntry(SpatePath path, SpateException listingFailure)
      throws SpateException {
    requireStatus(listingFailure, Status.NOT_DIRECTORY);
    Attributes attributes = client.stat(path.toString());
    if (attributes.getType() != EntryType.FILE) {
      throw new OperationFailedException(
          Status.INVALID_ARGUMENT,
          path + " is a symbolic link, or was replaced during the listing");
    }
    return new DirectoryEntry("", attributes);
  }

  /** Creates a file and its missing ancestors. */
  public OpenFile create(SpatePath path, int mode, boolean overwrite, int ancestorMode)
      throws SpateException {
    try {
      return contents.openForWrite(Requests.create(path, mode, overwrite));
    } catch (OperationFailedException e) {
      requireStatus(e, Status.NOT_FOUND);
      createDirectories(path.getParent(), ancestorMode | 0300);
      return contents.openForWrite(Requests.create(path, mode, overwrite));
    }
  }

  public void mkdirs(SpatePath path, int mode) throws SpateException {
    if (!createDirectories(path, mode)
        && client.stat(path.toString()).getType() != EntryType.DIRECTORY) {
      throw new OperationFailedException(
          Status.ALREADY_EXISTS, path + " exists and is not a directory");
    }
  }

  /** Never replaces, and moves into {@code destination} if that is a directory. */
  public boolean rename(SpatePath source, SpatePath destination) throws SpateException {
    if (source.isRoot()) {
      return false;
    }
    try {
      if (source.equals(destination) || source.getParent().equals(destination)) {
        return client.stat(source.toString()).getType() != EntryType.DIRECTORY
            || !source.equals(destination);
      }
      return (!destination.isRoot()
              && executeUnlessExists(Requests.rename(source, destination, false)))
          || executeUnlessExists(
              Requests.rename(source, destination.resolve(source.getName()), false));
    } catch (OperationFailedException e) {
      requireStatus(e, Status.NOT_FOUND, Status.NOT_DIRECTORY, Status.INVALID_ARGUMENT);
      return false;
    }
  }

  /** Returns false if {@code path} is missing or the root. */
  public boolean delete(SpatePath path, boolean recursive) throws SpateException {
    if (path.isRoot()) {
      if (!recursive && client.listPage("/", 1, null).getNamesCount() > 0) {
        throw new OperationFailedException(Status.NOT_EMPTY, "/ is not empty");
      }
      return false;
    }
    try {
      contents.executeMutation(Requests.delete(path, recursive));
      return true;
    } catch (OperationFailedException e) {
      requireStatus(e, Status.NOT_FOUND, Status.NOT_DIRECTORY);
      return false;
    }
  }

  /** Only shortens. */
  public void truncate(SpatePath path, long newLength) throws IOException {
    try (OpenFile file = contents.openForWrite(Requests.openForWrite(path, false))) {
      if (newLength < 0 || newLength > file.getSize()) {
        throw new IllegalArgumentException(
            "newLength is " + newLength + "; expected 0 to " + file.getSize());
      }
      file.truncate(newLength);
    }
  }

  /** A null or empty name is left unchanged. */
  public void setOwner(SpatePath path, @Nullable String owner, @Nullable String group)
      throws SpateException {
    ClientRequest.Builder request = Requests.setAttributes(path);
    Optional.ofNullable(owner).filter(name -> !name.isEmpty()).ifPresent(request::setOwner);
    Optional.ofNullable(group).filter(name -> !name.isEmpty()).ifPresent(request::setGroup);
    if (!request.hasOwner() && !request.hasGroup()) {
      throw new IllegalArgumentException("owner and group are both empty");
    }
    contents.executeMutation(request);
  }

  /** An {@code mtimeMillis} of -1 changes nothing. */
  public void setMtime(SpatePath path, long mtimeMillis) throws SpateException {
    if (mtimeMillis == -1) {
      client.stat(path.toString());
    } else {
      contents.executeMutation(
          Requests.setAttributes(path).setMtimeMicros(TimeUnit.MILLISECONDS.toMicros(mtimeMillis)));
    }
  }

  /** Walks the subtree, so the totals are not a snapshot. */
  public Summary summarize(SpatePath path) throws SpateException {
    return summarize(path, client.stat(path.toString()));
  }

  private Summary summarize(SpatePath path, Attributes attributes) throws SpateException {
    if (attributes.getType() != EntryType.DIRECTORY) {
      return new Summary(0, 1, attributes.getType() == EntryType.FILE ? attributes.getSize() : 0);
    }
    Summary total = new Summary(1, 0, 0);
    for (DirectoryEntry entry : client.list(path.toString())) {
      Summary child = summarize(path.resolve(entry.name()), entry.attributes());
      total =
          new Summary(
              total.directoryCount + child.directoryCount,
              total.fileCount + child.fileCount,
              total.length + child.length);
    }
    return total;
  }

  /** Returns false if {@code path} exists. Unlike the client's mkdirs, it uses this view's ids. */
  private boolean createDirectories(SpatePath path, int mode) throws SpateException {
    try {
      return !path.isRoot() && executeUnlessExists(Requests.mkdir(path, mode));
    } catch (OperationFailedException e) {
      requireStatus(e, Status.NOT_FOUND);
      createDirectories(path.getParent(), mode | 0300);
      return executeUnlessExists(Requests.mkdir(path, mode));
    }
  }

  private boolean executeUnlessExists(ClientRequest.Builder request) throws SpateException {
    try {
      contents.executeMutation(request);
      return true;
    } catch (OperationFailedException e) {
      requireStatus(e, Status.ALREADY_EXISTS);
      return false;
    }
  }

  private static void requireStatus(SpateException failure, Status... expected)
      throws SpateException {
    if (!Arrays.asList(expected).contains(failure.getStatus())) {
      throw failure;
    }
  }
}
