package io.spatefs.gateway;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import io.spatefs.admin.source.LocalAcls;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.content.ExternalSources;
import io.spatefs.client.content.SourceOpener;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * Opens an adopted source only if its permissions, and those of its directories, admit {@code
 * user}. Each name is opened relative to the checked directory, so a rename cannot bypass a check.
 */
record UserSourceOpener(Principal user) implements SourceOpener {
  private static final int READ = 4;
  private static final int SEARCH = 1;

  @Override
  public FileChannel openSource(long fileId, Path path) throws IOException {
    // This also refuses anything but a regular file.
    FileChannel unchecked = ExternalSources.openChannel(path);
    if (user.superuser()) {
      return unchecked;
    }
    unchecked.close();
    Path source = requireNonNull(path.getParent()).toRealPath().resolve(path.getFileName());
    Path root = requireNonNull(source.getRoot());
    try (var directory = Files.newDirectoryStream(root)) {
      return openBelow((SecureDirectoryStream<Path>) directory, root, source);
    }
  }

  private FileChannel openBelow(
      SecureDirectoryStream<Path> directory, Path directoryPath, Path source) throws IOException {
    requireAccess(
        directoryPath, directory.getFileAttributeView(PosixFileAttributeView.class), SEARCH);
    Path name = source.getName(directoryPath.getNameCount());
    Path child = directoryPath.resolve(name);
    if (child.equals(source)) {
      requireAccess(
          source,
          directory.getFileAttributeView(name, PosixFileAttributeView.class, NOFOLLOW_LINKS),
          READ);
      return (FileChannel)
          directory.newByteChannel(name, Set.of(StandardOpenOption.READ, NOFOLLOW_LINKS));
    }
    try (SecureDirectoryStream<Path> next = directory.newDirectoryStream(name, NOFOLLOW_LINKS)) {
      return openBelow(next, child, source);
    }
  }

  private void requireAccess(Path path, PosixFileAttributeView view, int access)
      throws IOException {
    PosixFileAttributes local = view.readAttributes();
    int mode =
        PosixFilePermissions.toString(local.permissions())
            .chars()
            .reduce(0, (bits, letter) -> (bits << 1) | (letter == '-' ? 0 : 1));
    Attributes attributes =
        Attributes.newBuilder()
            .setOwner(local.owner().getName())
            .setGroup(local.group().getName())
            .setMode(LocalAcls.restrictMode(mode, path))
            .build();
    if (!user.hasAccess(attributes, access)) {
      throw new OperationFailedException(
          Status.PERMISSION_DENIED,
          "the file is adopted, and %s denies access to %s; 'spate fs rewrite' copies the bytes in"
              .formatted(path, user.user()));
    }
  }
}
