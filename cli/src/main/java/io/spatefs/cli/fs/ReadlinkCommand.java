package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "readlink", description = "Prints the targets of symbolic links.")
final class ReadlinkCommand extends PathsCommand {
  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    if (path.endsWith("/")) {
      throw new IllegalArgumentException(path + " is not a symbolic link");
    }
    printLine(client.readSymlink(path));
  }
}
