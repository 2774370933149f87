package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ln", description = "Creates a hard or symbolic link.")
final class LnCommand extends OperandCommand {
  @Option(
      names = {"-s", "--symbolic"},
      description = "Creates a symbolic link.")
  boolean symbolic;

  @Parameters(index = "0", paramLabel = "TARGET")
  String target = "";

  @Parameters(index = "1", paramLabel = "LINK", description = "The link, or its directory.")
  String link = "";

  @Override
  List<String> getOperands() {
    return List.of(link);
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    String destination = Entries.resolveDestination(client, target, path);
    Entries.rejectTrailingSlash(destination);
    if (symbolic) {
      client.createSymlink(destination, target);
    } else {
      Entries.checkTrailingSlash(client, target);
      client.link(target, destination);
    }
  }
}
