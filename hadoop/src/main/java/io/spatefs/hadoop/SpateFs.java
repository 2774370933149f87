package io.spatefs.hadoop;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.EnumSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/**
 * The binding for {@code FileContext}: set {@code fs.AbstractFileSystem.spate.impl} to this class.
 */
public final class SpateFs extends DelegateToFileSystem {
  private final SpateFileSystem fileSystem;

  public SpateFs(URI uri, Configuration configuration) throws IOException, URISyntaxException {
    // The superclass rejects an authority that is not a host name, so it is given none.
    super(
        URI.create(SpateFileSystem.SCHEME + ":///"),
        new SpateFileSystem(uri),
        configuration,
        SpateFileSystem.SCHEME,
        /* authorityRequired= */ false);
    fileSystem = (SpateFileSystem) fsImpl;
  }

  @Override
  public URI getUri() {
    return fileSystem.getUri().resolve("/");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SpateFs that && getUri().equals(that.getUri());
  }

  @Override
  public int hashCode() {
    return getUri().hashCode();
  }

  /** The inherited check takes an authority that is not a host name for no authority at all. */
  @Override
  public void checkPath(Path path) {
    URI uri = path.toUri();
    if (uri.getScheme() == null) {
      super.checkPath(path);
    } else if (!uri.resolve("/").equals(getUri())) {
      throw new InvalidPathException("Wrong FS: " + path + ", expected: " + getUri());
    }
  }

  /** The inherited method refuses a colon. An invalid name is reported when it is used. */
  @Override
  public boolean isValidName(String path) {
    return true;
  }

  @Override
  public FSDataOutputStream createInternal(
      Path path,
      EnumSet<CreateFlag> flags,
      FsPermission permission,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress,
      Options.ChecksumOpt checksum,
      boolean createParent)
      throws IOException {
    CreateFlag.validate(flags);
    if (!flags.contains(CreateFlag.CREATE)) {
      CreateFlag.validate(path, fileSystem.exists(path), flags);
    }
    return fileSystem.createFile(path, permission.toShort(), flags, createParent);
  }

  @Override
  public void mkdir(Path path, FsPermission permission, boolean createParent) throws IOException {
    fileSystem.createDirectory(path, permission.toShort(), createParent);
  }

  @Override
  public void renameInternal(Path source, Path destination, boolean overwrite) throws IOException {
    fileSystem.rename(
        source, destination, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
  }

  @Override
  public void access(Path path, FsAction action) throws IOException {
    fileSystem.access(path, action);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return fileSystem.listEntries(path);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path) throws IOException {
    return fileSystem.listLocatedStatus(path);
  }

  @Override
  public void msync() {
    fileSystem.msync();
  }
}
