package io.spatefs.hadoop;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.BlobStore;
import io.spatefs.client.content.DirectoryBlobStore;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.hdfs.HdfsOperations;
import io.spatefs.client.hdfs.HdfsReader;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/** The connection, the capabilities and the paths of a {@link SpateFileSystem}. */
@SuppressWarnings("NullAway.Init") // Hadoop calls initialize in place of a constructor.
abstract class ConnectedFileSystem extends FileSystem {
  static final String SCHEME = "spate";

  private static final Set<String> CAPABILITIES =
      Set.of(
          CommonPathCapabilities.FS_APPEND,
          CommonPathCapabilities.FS_CHECKSUMS,
          CommonPathCapabilities.FS_PERMISSIONS,
          CommonPathCapabilities.FS_TRUNCATE);

  /** A {@code FileContext} is never closed, so all with equal settings share one client. */
  private static final Map<Settings, SpateClient> SHARED_CLIENTS = new ConcurrentHashMap<>();

  /** The URI of the {@code FileContext} that this instance serves, if it serves one. */
  private final @Nullable URI contextUri;

  URI uri;
  private Path workingDirectory;
  SpateClient client;
  FileContents contents;
  HdfsOperations operations;
  HdfsReader reader;
  LinkGuard linkGuard;

  ConnectedFileSystem(@Nullable URI contextUri) {
    this.contextUri = contextUri;
  }

  @Override
  public void initialize(URI name, Configuration configuration) throws IOException {
    super.initialize(name, configuration);
    setConf(configuration);
    String authority = Objects.requireNonNullElse(contextUri, name).getRawAuthority();
    uri = URI.create(SCHEME + "://" + Objects.requireNonNullElse(authority, "/"));
    try {
      Settings settings = HadoopSettings.load(uri, configuration);
      BlobStore blobStore = new DirectoryBlobStore(settings);
      client =
          (contextUri != null
                  ? SHARED_CLIENTS.computeIfAbsent(settings, SpateClient::connect)
                  : SpateClient.connect(settings))
              .withSymlinksFollowed();
      contents = new FileContents(client, blobStore, settings);
    } catch (ConfigurationException e) {
      throw new IOException(e.getMessage(), e);
    }
    try {
      HadoopSettings.requireNoImpersonation(client.getPrincipal());
    } catch (IOException e) {
      close();
      throw e;
    }
    operations = new HdfsOperations(contents);
    reader = new HdfsReader(contents);
    linkGuard = new LinkGuard(client.withoutDirectoryTimes(), configuration);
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
    return toHadoopPath(operations.getHomeDirectory());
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
    return HdfsReader.BLOCK_SIZE;
  }

  @Override
  public boolean hasPathCapability(Path path, String capability) throws IOException {
    return super.hasPathCapability(path, capability) || CAPABILITIES.contains(capability);
  }

  @Override
  public void close() throws IOException {
    // Either is null if initialize failed.
    try (SpateClient unusedClient = contextUri != null ? null : client;
        FileContents unusedContents = contents) {
      super.close();
    }
  }

  Path toHadoopPath(SpatePath path) {
    return FileStatuses.toHadoopPath(uri, path);
  }

  SpatePath toSpatePath(Path path) {
    checkPath(path);
    try {
      return SpatePath.parse(fixRelativePart(path).toUri().getPath());
    } catch (IllegalArgumentException e) {
      throw new InvalidPathException(path.toString(), e.getMessage());
    }
  }
}
