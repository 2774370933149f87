package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "readlink", description = "Prints the targets of symbolic links.")
final class ReadlinkCommand extends OperandCommand {
  @Parameters(arity = "1..*", paramLabel = "PATH")
  List<String> paths = new ArrayList<>();

  @Override
  List<String> getOperands() {
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    printLine(client.readSymlink(path));
  }
}
