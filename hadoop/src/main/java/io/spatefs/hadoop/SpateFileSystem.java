package io.spatefs.hadoop;

import static io.spatefs.hadoop.HadoopErrors.callCreating;
import static io.spatefs.hadoop.HadoopErrors.callTranslated;
import static io.spatefs.hadoop.HadoopErrors.runTranslated;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.client.hdfs.HdfsOperations;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BufferedFSInputStream;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.Progressable;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;

/** The Hadoop file system for {@code spate://}, with the semantics of HDFS. */
@SuppressWarnings("NullAway.Init") // Hadoop calls initialize in place of a constructor.
public final class SpateFileSystem extends FileSystem {
  static final String SCHEME = "spate";

  private static final Set<String> CAPABILITIES =
      Set.of(
          CommonPathCapabilities.FS_APPEND,
          CommonPathCapabilities.FS_PERMISSIONS,
          CommonPathCapabilities.FS_TRUNCATE);
  private static final int MIN_READ_BUFFER_BYTES = 32 << 10;

  private URI uri;
  private Path workingDirectory;
  private SpateClient client;
  private FileContents contents;
  private HdfsOperations operations;

  @Override
  public void initialize(URI name, Configuration configuration) throws IOException {
    super.initialize(name, configuration);
    setConf(configuration);
    uri = URI.create(SCHEME + "://" + Objects.requireNonNullElse(name.getRawAuthority(), "/"));
    try {
      Settings settings = HadoopSettings.load(uri, configuration);
      BlobStore blobStore = new DirectoryBlobStore(settings);
      client = SpateClient.connect(settings);
      contents = new FileContents(client, blobStore);
    } catch (ConfigurationException e) {
      throw new IOException(e.getMessage(), e);
    }
    operations = new HdfsOperations(contents);
    workingDirectory = getHomeDirectory();
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public URI getUri() {
    return uri;
  }

  /** Returns null: there are no delegation tokens, and an authority need not be a host name. */
  @Override
  public @Nullable String getCanonicalServiceName() {
    return null;
  }

  @Override
  public Path getHomeDirectory() {
    return toHadoopPath(SpatePath.parse("/user/" + client.getPrincipal().user()));
  }

  @Override
  public Path getWorkingDirectory() {
    return workingDirectory;
  }

  @Override
  public void setWorkingDirectory(Path directory) {
    workingDirectory = makeQualified(directory);
  }

  @Override
  public long getDefaultBlockSize() {
    return HdfsOperations.BLOCK_SIZE;
  }

  @Override
  public boolean hasPathCapability(Path path, String capability) throws IOException {
    return super.hasPathCapability(path, capability) || CAPABILITIES.contains(capability);
  }

  @Override
  public FsStatus getStatus(Path path) throws IOException {
    BlobStore.Capacity capacity = contents.getBlobStore().getCapacity();
    return new FsStatus(
        capacity.totalBytes(), capacity.totalBytes() - capacity.freeBytes(), capacity.freeBytes());
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    SpatePath target = toSpatePath(path);
    return createStatus(
        toHadoopPath(target), callTranslated(path, () -> client.stat(target.toString())));
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    return RemoteIterators.toArray(listStatusIterator(path), new FileStatus[0]);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    SpatePath directory = toSpatePath(path);
    URI base = URI.create(toHadoopPath(directory).toUri() + (directory.isRoot() ? "" : "/"));
    Function<DirectoryEntry, FileStatus> converter =
        entry -> createStatus(resolveChild(directory, base, entry.name()), entry.attributes());
    Iterator<FileStatus> statuses =
        callTranslated(path, () -> operations.list(directory, converter));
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
    HdfsOperations.Summary summary =
        callTranslated(path, () -> operations.summarize(toSpatePath(path)));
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
    Attributes attributes = callTranslated(path, () -> client.stat(toSpatePath(path).toString()));
    if (!client.getPrincipal().hasAccess(attributes, action.ordinal())) {
      throw new AccessControlException(action.SYMBOL + " on " + path + ": permission denied");
    }
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    OpenFile file = callTranslated(path, () -> contents.openForRead(toSpatePath(path).toString()));
    return new FSDataInputStream(
        new BufferedFSInputStream(
            new SpateInputStream(file, statistics), Math.max(bufferSize, MIN_READ_BUFFER_BYTES)));
  }

  @Override
  public FSDataOutputStream create(
      Path path,
      @Nullable FsPermission permission,
      boolean overwrite,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    return createStream(
        path,
        callCreating(
            path,
            () ->
                operations.create(
                    toSpatePath(path),
                    applyUmask(permission, 0666),
                    overwrite,
                    applyUmask(null, 0777))));
  }

  @Override
  public FSDataOutputStream create(
      Path path,
      FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress,
      Options.ChecksumOpt checksum)
      throws IOException {
    return flags.contains(CreateFlag.APPEND) && (exists(path) || !flags.contains(CreateFlag.CREATE))
        ? append(path)
        : create(
            path,
            permission,
            flags.contains(CreateFlag.OVERWRITE),
            bufferSize,
            replication,
            blockSize,
            progress);
  }

  @Override
  public FSDataOutputStream createNonRecursive(
      Path path,
      FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    ClientRequest.Builder request =
        Requests.create(
            toSpatePath(path), applyUmask(permission, 0666), flags.contains(CreateFlag.OVERWRITE));
    return createStream(path, callCreating(path, () -> contents.openForWrite(request)));
  }

  @Override
  public FSDataOutputStream append(Path path, int bufferSize, Progressable progress)
      throws IOException {
    return createStream(
        path, callTranslated(path, () -> contents.openForWrite(toSpatePath(path).toString())));
  }

  @Override
  public boolean truncate(Path path, long newLength) throws IOException {
    runTranslated(path, () -> operations.truncate(toSpatePath(path), newLength));
    return true;
  }

  @Override
  public boolean mkdirs(Path path, @Nullable FsPermission permission) throws IOException {
    return callCreating(
        path,
        () -> {
          operations.mkdirs(toSpatePath(path), applyUmask(permission, 0777));
          return true;
        });
  }

  @Override
  public boolean rename(Path source, Path destination) throws IOException {
    return callTranslated(
        source, () -> operations.rename(toSpatePath(source), toSpatePath(destination)));
  }

  /** Renames to exactly {@code destination}. Overwriting is atomic. */
  @Override
  public void rename(Path source, Path destination, Options.Rename... options) throws IOException {
    boolean overwrite =
        Arrays.asList(options).contains(Options.Rename.OVERWRITE)
            && !toSpatePath(source).equals(toSpatePath(destination));
    callCreating(
        destination,
        () ->
            client.execute(
                Requests.rename(toSpatePath(source), toSpatePath(destination), overwrite)));
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    return callTranslated(path, () -> operations.delete(toSpatePath(path), recursive));
  }

  @Override
  public void setPermission(Path path, FsPermission permission) throws IOException {
    callTranslated(
        path,
        () ->
            client.execute(
                Requests.setAttributes(toSpatePath(path)).setMode(permission.toShort())));
  }

  @Override
  public void setOwner(Path path, @Nullable String owner, @Nullable String group)
      throws IOException {
    runTranslated(path, () -> operations.setOwner(toSpatePath(path), owner, group));
  }

  @Override
  public void setTimes(Path path, long mtimeMillis, long atimeMillis) throws IOException {
    runTranslated(path, () -> operations.setMtime(toSpatePath(path), mtimeMillis));
  }

  @Override
  public void close() throws IOException {
    // Either is null if initialize failed.
    try (SpateClient unusedClient = client;
        FileContents unusedContents = contents) {
      super.close();
    }
  }

  Path toHadoopPath(SpatePath path) {
    return new Path(SCHEME, uri.getAuthority(), path.toString());
  }

  /** For a name that needs no escapes, this costs a third of {@link #toHadoopPath}. */
  private Path resolveChild(SpatePath directory, URI base, String name) {
    boolean plain = !name.isEmpty();
    for (int index = 0; plain && index < name.length(); index++) {
      char character = name.charAt(index);
      plain =
          (character < 128 && Character.isLetterOrDigit(character))
              || "-_.=".indexOf(character) >= 0;
    }
    return plain ? new Path(base.resolve(name)) : toHadoopPath(directory.resolve(name));
  }

  private SpatePath toSpatePath(Path path) {
    checkPath(path);
    try {
      return SpatePath.parse(fixRelativePart(path).toUri().getPath());
    } catch (IllegalArgumentException e) {
      throw new InvalidPathException(path.toString(), e.getMessage());
    }
  }

  private FileStatus createStatus(Path path, Attributes attributes) {
    boolean file = attributes.getType() == EntryType.FILE;
    long mtimeMillis = HdfsOperations.getMtimeMillis(attributes);
    return new FileStatus(
        file ? attributes.getSize() : 0,
        attributes.getType() == EntryType.DIRECTORY,
        file ? 1 : 0,
        file ? HdfsOperations.BLOCK_SIZE : 0,
        mtimeMillis,
        mtimeMillis,
        new FsPermission((short) attributes.getMode()),
        attributes.getOwner(),
        attributes.getGroup(),
        attributes.getType() == EntryType.SYMLINK
            ? new Path(null, null, attributes.getSymlinkTarget())
            : null,
        path);
  }

  private FSDataOutputStream createStream(Path path, OpenFile file) {
    return new FSDataOutputStream(new SpateOutputStream(path, file), statistics, file.getSize());
  }

  private int applyUmask(@Nullable FsPermission permission, int defaultMode) {
    return (permission == null ? defaultMode : permission.toShort())
        & ~FsPermission.getUMask(getConf()).toShort();
  }
}
