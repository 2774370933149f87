package io.spatefs.cli.fs;

import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Command;

@Command(name = "get", description = "Copies files from the namespace to the local file system.")
final class GetCommand extends TransferCommand {
  @Override
  void copyFile(FileContents contents, String source, String temporaryName) throws IOException {
    Path target = Path.of(paths.getLast());
    boolean inDirectory = Files.isDirectory(target);
    Path destination = inDirectory ? target.resolve(SpatePath.parse(source).getName()) : target;
    if (paths.getLast().equals("-")
        || (Files.exists(destination)
            && !Files.isRegularFile(destination, LinkOption.NOFOLLOW_LINKS))) {
      throw new IllegalArgumentException(destination + " is not a regular file; use 'fs cat'");
    }
    validateDestination(destination.toString(), inDirectory, Files.exists(destination));
    // toRealPath reports a missing parent under its own name.
    Path temporary = destination.resolveSibling("").toRealPath().resolve(temporaryName);
    try (OpenFile file = contents.openForRead(source)) {
      try (OutputStream output = Files.newOutputStream(temporary, StandardOpenOption.CREATE_NEW)) {
        // As cp does: the copy of a private file is private.
        Files.setAttribute(
            temporary,
            MODE_ATTRIBUTE,
            (int) Files.getAttribute(temporary, MODE_ATTRIBUTE)
                & file.getSnapshot().attributes().getMode());
        ContentStreams.copyRange(file, 0, file.getSize(), output);
      }
      Files.move(
          temporary,
          destination,
          force ? new CopyOption[] {StandardCopyOption.ATOMIC_MOVE} : new CopyOption[0]);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
