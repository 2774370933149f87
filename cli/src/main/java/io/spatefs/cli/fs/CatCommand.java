package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "cat", description = "Copies files to the standard output.")
final class CatCommand extends PathsCommand {
  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    try (FileContents contents = new FileContents(client, config.loadSettings());
        OpenFile file = contents.openForRead(path)) {
      // System.out would hide a write error.
      ContentStreams.copyRange(file, 0, file.getSize(), new FileOutputStream(FileDescriptor.out));
    }
  }
}
