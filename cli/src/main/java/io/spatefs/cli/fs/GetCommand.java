package io.spatefs.cli.fs;

import io.spatefs.admin.source.LocalAcls;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;

@Command(name = "get", description = "Copies files from the namespace to the local file system.")
final class GetCommand extends TransferCommand {
  @Override
  String copyFile(FileContents contents, String source) throws IOException {
    Path target = FileNames.toLocalPath(paths.getLast());
    boolean inDirectory = Files.isDirectory(target);
    Path destination =
        inDirectory
            ? target.resolve(FileNames.toLocalPath(SpatePath.parse(source).getName()))
            : target;
    if (paths.getLast().equals("-")
        || (Files.exists(destination)
            && !Files.isRegularFile(destination, LinkOption.NOFOLLOW_LINKS))) {
      throw new IllegalArgumentException(destination + " is not a regular file; use 'fs cat'");
    }
    validateDestination(destination.toString(), inDirectory, Files.exists(destination));
    // toRealPath reports a missing parent under its own name.
    Path temporary =
        destination.resolveSibling("").toRealPath().resolve(".spate-" + UUID.randomUUID());
    try (OpenFile file = contents.openForRead(source)) {
      runWithCleanup(
          contents,
          () -> downloadFile(file, temporary, destination),
          () -> Files.deleteIfExists(temporary));
    } finally {
      Files.deleteIfExists(temporary);
    }
    return destination.toString();
  }

  private void downloadFile(OpenFile file, Path temporary, Path destination) throws IOException {
    boolean replacing = Files.exists(destination);
    // As cp does: the copy of a private file is private. The umask applies too.
    int mode = replacing ? 0600 : file.getSnapshot().attributes().getMode() & PERMISSION_BITS;
    String permissions =
        Modes.formatMode(Attributes.newBuilder().setMode(mode).build()).substring(1);
    try (FileChannel channel =
        FileChannel.open(
            temporary,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)))) {
      ContentStreams.copyRange(file, 0, file.getSize(), Channels.newOutputStream(channel));
      if (replacing) {
        copyIdentity(destination, temporary);
      }
      // Otherwise a power loss can keep the rename and lose the bytes.
      channel.force(true);
    }
    Files.move(
        temporary,
        destination,
        force ? new CopyOption[] {StandardCopyOption.ATOMIC_MOVE} : new CopyOption[0]);
  }

  /** Gives {@code copy} as much of the identity of {@code original} as this account may. */
  private static void copyIdentity(Path original, Path copy) throws IOException {
    int mode = (int) Files.getAttribute(original, MODE_ATTRIBUTE) & PERMISSION_BITS;
    boolean sameGroup = copyAttribute(original, copy, "unix:gid");
    // With an ACL, the group's bits are its mask.
    if (sameGroup && System.getProperty("os.name").equals("Linux")) {
      LocalAcls.copyAcl(original, copy);
    }
    Files.setAttribute(
        copy, MODE_ATTRIBUTE, sameGroup ? mode : mode & ~GROUP_BITS, LinkOption.NOFOLLOW_LINKS);
    copyAttribute(original, copy, "unix:uid");
  }

  private static boolean copyAttribute(Path original, Path copy, String name) throws IOException {
    Object value = Files.getAttribute(original, name);
    try {
      Files.setAttribute(copy, name, value, LinkOption.NOFOLLOW_LINKS);
      return true;
    } catch (FileSystemException notPermitted) {
      return false;
    }
  }
}
