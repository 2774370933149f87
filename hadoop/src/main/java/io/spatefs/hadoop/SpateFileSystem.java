package io.spatefs.hadoop;

import static io.spatefs.hadoop.HadoopErrors.callCreating;
import static io.spatefs.hadoop.HadoopErrors.callTranslated;
import static io.spatefs.hadoop.HadoopErrors.runCreating;
import static io.spatefs.hadoop.HadoopErrors.runTranslated;

import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/**
 * The Hadoop file system for {@code spate://}, with the semantics of HDFS. This class has the
 * mutations.
 */
public final class SpateFileSystem extends ReadableFileSystem {
  public SpateFileSystem() {
    this(null);
  }

  SpateFileSystem(@Nullable URI contextUri) {
    super(contextUri);
  }

  @Override
  public void createSymlink(Path target, Path link, boolean createParent) throws IOException {
    checkPath(target);
    runCreating(
        link,
        () ->
            operations.createSymlink(
                toChangeableName(link), target.toUri().getPath(), createParent));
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
    return createFile(
        path,
        applyUmask(permission, 0666),
        overwrite
            ? EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE)
            : EnumSet.of(CreateFlag.CREATE),
        true);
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
    return createFile(path, applyUmask(permission, 0666), flags, true);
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
    return createFile(path, applyUmask(permission, 0666), flags, false);
  }

  /** No umask is applied to {@code mode}. */
  FSDataOutputStream createFile(Path path, int mode, Set<CreateFlag> flags, boolean createParent)
      throws IOException {
    boolean append = flags.contains(CreateFlag.APPEND);
    if (append && !flags.contains(CreateFlag.CREATE)) {
      return append(path);
    }
    boolean overwrite = !append && flags.contains(CreateFlag.OVERWRITE);
    SpatePath file = toChangeableTarget(path);
    OptionalInt ancestorMode =
        createParent ? OptionalInt.of(applyUmask(null, 0777)) : OptionalInt.empty();
    try {
      return createStream(
          path,
          callCreating(
              path,
              () ->
                  operations.create(file, mode, overwrite, ancestorMode, contents::openForWrite)));
    } catch (FileAlreadyExistsException e) {
      if (!append) {
        throw e;
      }
      return append(path);
    }
  }

  @Override
  public FSDataOutputStream append(Path path, int bufferSize, Progressable progress)
      throws IOException {
    return createStream(
        path,
        callTranslated(path, () -> contents.openForWrite(toChangeableTarget(path).toString())));
  }

  @Override
  public boolean truncate(Path path, long newLength) throws IOException {
    runTranslated(path, () -> operations.truncate(toChangeableTarget(path), newLength));
    return true;
  }

  @Override
  public boolean mkdirs(Path path, @Nullable FsPermission permission) throws IOException {
    createDirectory(path, applyUmask(permission, 0777), true);
    return true;
  }

  /** No umask is applied to {@code mode}. */
  void createDirectory(Path path, int mode, boolean createParent) throws IOException {
    runCreating(path, () -> operations.mkdirs(toChangeableName(path), mode, createParent));
  }

  @Override
  public boolean rename(Path source, Path destination) throws IOException {
    return callTranslated(
        source, () -> operations.rename(toChangeableName(source), toChangeableName(destination)));
  }

  /** Renames to exactly {@code destination}. Overwriting is atomic. */
  @Override
  public void rename(Path source, Path destination, Options.Rename... options) throws IOException {
    boolean overwrite =
        Arrays.asList(options).contains(Options.Rename.OVERWRITE)
            && !toSpatePath(source).equals(toSpatePath(destination));
    runCreating(
        destination,
        () ->
            operations.renameExactly(
                toChangeableName(source), toChangeableName(destination), overwrite));
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    return callTranslated(path, () -> operations.delete(toChangeableName(path), recursive));
  }

  @Override
  public void setPermission(Path path, FsPermission permission) throws IOException {
    runTranslated(
        path, () -> operations.setPermission(toChangeableTarget(path), permission.toShort()));
  }

  /** Changes nothing: the file system that holds the contents replicates them. */
  @Override
  public boolean setReplication(Path path, short replication) throws IOException {
    return callTranslated(path, () -> reader.isFile(toSpatePath(path)));
  }

  @Override
  public void setOwner(Path path, @Nullable String owner, @Nullable String group)
      throws IOException {
    runTranslated(path, () -> operations.setOwner(toChangeableTarget(path), owner, group));
  }

  @Override
  public void setTimes(Path path, long mtimeMillis, long atimeMillis) throws IOException {
    runTranslated(
        path, () -> operations.setTimes(toChangeableTarget(path), mtimeMillis, atimeMillis));
  }

  /** For a change that follows a link at the last name. */
  private SpatePath toChangeableTarget(Path path) throws IOException {
    return linkGuard.requireChangeable(path, toSpatePath(path), /* followsLastName= */ true);
  }

  /** For a change of the last name itself. */
  private SpatePath toChangeableName(Path path) throws IOException {
    return linkGuard.requireChangeable(path, toSpatePath(path), /* followsLastName= */ false);
  }

  private FSDataOutputStream createStream(Path path, OpenFile file) {
    return new FSDataOutputStream(new SpateOutputStream(path, file), statistics, file.getSize());
  }

  private int applyUmask(@Nullable FsPermission permission, int defaultMode) {
    return (permission == null ? defaultMode : permission.toShort())
        & ~FsPermission.getUMask(getConf()).toShort();
  }
}
