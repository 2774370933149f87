package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ln", description = "Creates a symbolic link.")
final class LnCommand extends OperandCommand {
  @Option(
      names = {"-s", "--symbolic"},
      description = "Required: there are no hard links.")
  boolean symbolic;

  @Parameters(index = "0", paramLabel = "TARGET")
  String target = "";

  @Parameters(index = "1", paramLabel = "LINK", description = "The link, or its directory.")
  String link = "";

  @Override
  List<String> getOperands() {
    if (!symbolic) {
      throw new IllegalArgumentException(
          "hard links are not supported; pass -s for a symbolic link");
    }
    return List.of(link);
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    client.createSymlink(Entries.resolveDestination(client, target, path), target);
  }
}
