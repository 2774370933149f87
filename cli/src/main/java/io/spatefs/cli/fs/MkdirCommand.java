package io.spatefs.cli.fs;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "mkdir", description = "Creates directories.")
final class MkdirCommand extends PathsCommand {
  @Option(
      names = {"-p", "--parents"},
      description = "Creates missing ancestors, and accepts an existing directory.")
  boolean parents;

  @Option(
      names = {"-m", "--mode"},
      paramLabel = "MODE",
      description = "As in chmod. Default: 755.")
  String modeExpression = "755";

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    int mode = Modes.applyExpression(modeExpression, 0777, true);
    try {
      client.mkdir(path, mode);
    } catch (OperationFailedException e) {
      if (!parents || e.getStatus() == Status.INVALID_PATH) {
        throw e;
      }
      // The mode applies to the last directory only.
      client.mkdirs(SpatePath.parse(path).getParent().toString());
      client.mkdirs(path, mode);
    }
  }
}
