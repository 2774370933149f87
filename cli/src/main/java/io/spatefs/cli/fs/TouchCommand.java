package io.spatefs.cli.fs;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.OperationFailedException;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "touch", description = "Creates empty files, or sets the times of entries to now.")
final class TouchCommand extends PathsCommand {
  @Option(
      names = {"-c", "--no-create"},
      description = "Creates no file.")
  boolean noCreate;

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    try {
      client.setAttributes(path, new AttributeChanges().setTimesToNow());
    } catch (OperationFailedException e) {
      Entries.ignoreStatus(e, Status.NOT_FOUND);
      if (!noCreate) {
        Entries.rejectTrailingSlash(path);
        // The target of a dangling link is created.
        createFile(
            client, Requests.getResolvedPath(SpatePath.parse(path), e.getReply()).toString());
      }
    }
  }

  private static void createFile(SpateClient client, String path) throws SpateException {
    try {
      client.create(path);
    } catch (OperationFailedException e) {
      Entries.ignoreStatus(e, Status.ALREADY_EXISTS);
      // Another client has just created the file.
      client.setAttributes(path, new AttributeChanges().setTimesToNow());
    }
  }
}
