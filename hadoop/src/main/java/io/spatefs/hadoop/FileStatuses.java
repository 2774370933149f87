package io.spatefs.hadoop;

import io.spatefs.client.hdfs.HdfsReader;
import io.spatefs.client.hdfs.ListedEntry;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.net.URI;
import java.util.function.Function;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** Converts entries and their paths to Hadoop's types. */
final class FileStatuses {
  /** A link that is shown as a file. One that closes a cycle still leads to a directory. */
  static final class UnfollowedLink extends FileStatus {
    private static final long serialVersionUID = 1;

    private UnfollowedLink(FileStatus status) {
      super(
          status.getLen(),
          false,
          status.getReplication(),
          status.getBlockSize(),
          status.getModificationTime(),
          status.getAccessTime(),
          status.getPermission(),
          status.getOwner(),
          status.getGroup(),
          status.getPath());
    }
  }

  private FileStatuses() {}

  /** Anything but a directory is a file. */
  static FileStatus create(Path path, Attributes attributes) {
    boolean directory = attributes.getType() == EntryType.DIRECTORY;
    FileStatus status =
        new FileStatus(
            directory ? 0 : attributes.getSize(),
            directory,
            directory ? 0 : 1,
            directory ? 0 : HdfsReader.BLOCK_SIZE,
            Timestamps.getMtime(attributes).toEpochMilli(),
            Timestamps.getAtime(attributes).toEpochMilli(),
            new FsPermission((short) attributes.getMode()),
            attributes.getOwner(),
            attributes.getGroup(),
            path);
    return attributes.getType() == EntryType.SYMLINK ? new UnfollowedLink(status) : status;
  }

  /** Returns the conversion of the entries of {@code directory}. */
  static Function<ListedEntry, FileStatus> createConverter(URI fileSystem, SpatePath directory) {
    URI base =
        URI.create(toHadoopPath(fileSystem, directory).toUri() + (directory.isRoot() ? "" : "/"));
    // For a name that needs no escapes, resolving costs a third of building a path.
    return entry ->
        create(
            isPlainName(entry.name())
                ? new Path(base.resolve(entry.name()))
                : toHadoopPath(fileSystem, directory.resolve(entry.name())),
            entry.attributes());
  }

  static Path toHadoopPath(URI fileSystem, SpatePath path) {
    return new Path(SpateFileSystem.SCHEME, fileSystem.getAuthority(), path.toString());
  }

  private static boolean isPlainName(String name) {
    boolean plain = !name.isEmpty();
    for (int index = 0; plain && index < name.length(); index++) {
      char character = name.charAt(index);
      plain =
          (character < 128 && Character.isLetterOrDigit(character))
              || "-_.=".indexOf(character) >= 0;
    }
    return plain;
  }
}
