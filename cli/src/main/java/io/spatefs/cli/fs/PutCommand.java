package io.spatefs.cli.fs;

import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(
    name = "put",
    description = "Copies local files, or the standard input for '-', into the namespace.")
final class PutCommand extends TransferCommand {
  @Override
  void copyFile(FileContents contents, String source, String temporaryName) throws IOException {
    SpateClient client = contents.getClient();
    String destination = Entries.resolveDestination(client, source, paths.getLast());
    validateDestination(
        destination,
        !destination.equals(paths.getLast()),
        Entries.findEntry(client, destination).isPresent());
    if (Files.isDirectory(Path.of(source))) {
      throw new IllegalArgumentException(source + " is a directory");
    }
    SpatePath parent = SpatePath.parse(destination).getParent();
    // Reports a missing parent under its own name.
    client.stat(parent.toString());
    String temporary = parent.resolve(temporaryName).toString();
    try (InputStream input =
        source.equals("-") ? System.in : Files.newInputStream(Path.of(source))) {
      int mode =
          source.equals("-")
              ? Requests.DEFAULT_FILE_MODE
              : (int) Files.getAttribute(Path.of(source), MODE_ATTRIBUTE) & 0755;
      OpenFile file = contents.create(temporary, mode, false);
      try {
        ContentStreams.appendAndClose(input, file);
        client.rename(temporary, destination, force);
      } catch (IOException e) {
        deleteTemporaryFile(client, temporary, e);
        throw e;
      }
    }
  }

  private static void deleteTemporaryFile(SpateClient client, String path, IOException failure) {
    try {
      client.delete(path);
    } catch (SpateException e) {
      failure.addSuppressed(e);
    }
  }
}
