package io.spatefs.hadoop;

import static io.spatefs.hadoop.HadoopErrors.callTranslated;
import static io.spatefs.hadoop.HadoopErrors.runTranslated;

import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.OpenFile;
import io.spatefs.client.hdfs.HdfsReader;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.net.URI;
import java.util.Iterator;
import org.apache.hadoop.fs.BufferedFSInputStream;
import org.apache.hadoop.fs.CompositeCrcFileChecksum;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.util.DataChecksum;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;

/** The operations of a {@link SpateFileSystem} that change nothing. */
abstract class ReadableFileSystem extends ConnectedFileSystem {
  private static final int MIN_READ_BUFFER_BYTES = 32 << 10;

  /** The default of HDFS. It does not affect the value of a composite checksum. */
  private static final int BYTES_PER_CHECKSUM = 512;

  ReadableFileSystem(@Nullable URI contextUri) {
    super(contextUri);
  }

  @Override
  public FsStatus getStatus(Path path) throws IOException {
    BlobStore.Capacity capacity = contents.getBlobStore().getCapacity();
    return new FsStatus(
        capacity.totalBytes(), capacity.totalBytes() - capacity.freeBytes(), capacity.freeBytes());
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    linkGuard.recordStatusRequest(toSpatePath(path));
    return fetchStatus(path, target -> client.stat(target.toString()));
  }

  @Override
  public FileStatus getFileLinkStatus(Path path) throws IOException {
    SpatePath link = toSpatePath(path);
    Attributes attributes = callTranslated(path, () -> client.statLink(link.toString()));
    FileStatus status = FileStatuses.create(toStatusPath(path, link), attributes);
    if (attributes.getType() == EntryType.SYMLINK) {
      status.setSymlink(
          new Path(null, null, attributes.getSymlinkTarget())
              .makeQualified(uri, toHadoopPath(link.getParent())));
    }
    return status;
  }

  /** Unlike {@link #getFileStatus}, finds a link that cannot be followed, as a listing does. */
  FileStatus getListedStatus(Path path) throws IOException {
    return fetchStatus(path, target -> client.statTargetOrLink(target.toString()));
  }

  /** Resolves no link: the trash would otherwise move a link's target in place of the link. */
  @Override
  public Path resolvePath(Path path) throws IOException {
    return getFileLinkStatus(path).getPath();
  }

  @Override
  public boolean supportsSymlinks() {
    return true;
  }

  @Override
  public Path getLinkTarget(Path path) throws IOException {
    return new Path(
        null, null, callTranslated(path, () -> client.readSymlink(toSpatePath(path).toString())));
  }

  @Override
  public FileChecksum getFileChecksum(Path path, long length) throws IOException {
    return new CompositeCrcFileChecksum(
        callTranslated(path, () -> reader.computeChecksum(toSpatePath(path), length)),
        DataChecksum.Type.CRC32C,
        BYTES_PER_CHECKSUM);
  }

  /** Does nothing: no metadata is cached. */
  @Override
  public void msync() {}

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    return RemoteIterators.toArray(listStatusIterator(path), new FileStatus[0]);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    SpatePath directory = toSpatePath(path);
    linkGuard.recordListing(directory);
    Iterator<FileStatus> statuses =
        callTranslated(
            path,
            () ->
                reader.list(
                    directory,
                    /* followsDirectoryLinks= */ true,
                    FileStatuses.createConverter(uri, directory, linkGuard)));
    return new RemoteIterator<>() {
      @Override
      public boolean hasNext() throws IOException {
        return callTranslated(path, statuses::hasNext);
      }

      @Override
      public FileStatus next() throws IOException {
        return callTranslated(path, statuses::next);
      }
    };
  }

  @Override
  protected RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter)
      throws IOException {
    return RemoteIterators.mappingRemoteIterator(
        RemoteIterators.filteringRemoteIterator(
            listStatusIterator(path), status -> filter.accept(status.getPath())),
        status ->
            new LocatedFileStatus(
                status,
                status.isFile() ? getFileBlockLocations(status, 0, status.getLen()) : null));
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern) throws IOException {
    return globStatus(pattern, path -> true);
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern, PathFilter filter) throws IOException {
    checkPath(pattern);
    return GlobMatcher.findMatches(this, pattern, filter);
  }

  @Override
  public ContentSummary getContentSummary(Path path) throws IOException {
    HdfsReader.Summary summary = callTranslated(path, () -> reader.summarize(toSpatePath(path)));
    return new ContentSummary.Builder()
        .directoryCount(summary.directoryCount())
        .fileCount(summary.fileCount())
        .length(summary.length())
        .spaceConsumed(summary.length())
        .build();
  }

  /** Checks the token's identity, where the inherited method would check the local user's. */
  @Override
  public void access(Path path, FsAction action) throws IOException {
    runTranslated(path, () -> reader.requireAccess(toSpatePath(path), action.ordinal()));
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    OpenFile file = callTranslated(path, () -> contents.openForRead(toSpatePath(path).toString()));
    return new FSDataInputStream(
        new BufferedFSInputStream(
            new SpateInputStream(file, statistics), Math.max(bufferSize, MIN_READ_BUFFER_BYTES)));
  }

  private Path toStatusPath(Path path, SpatePath parsed) {
    return path instanceof LinkGuard.ListedLink ? path : toHadoopPath(parsed);
  }

  private FileStatus fetchStatus(Path path, FunctionRaisingIOE<SpatePath, Attributes> stat)
      throws IOException {
    SpatePath target = toSpatePath(path);
    return FileStatuses.create(
        toStatusPath(path, target), callTranslated(path, () -> stat.apply(target)));
  }
}
