package io.spatefs.cli.fs;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stat", description = "Prints the attributes of entries.")
final class StatCommand extends OperandCommand {
  @Option(
      names = {"-c", "--format"},
      paramLabel = "FORMAT",
      description =
          "Directives: %%n %%N name, %%F type, %%a %%A mode, %%U owner, %%G group, %%s size, %%i id, %%y %%Y mtime, %%z %%Z ctime.")
  String format =
      """
        File: %N
        Size: %-15s Inode: %-20i %F
      Access: (%a/%A)  Owner: %U  Group: %G
      Modify: %y
      Change: %z\
      """;

  @Parameters(arity = "1..*", paramLabel = "PATH")
  List<String> paths = new ArrayList<>();

  @Override
  List<String> getOperands() {
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String path) throws IOException {
    printLine(EntryFormat.formatEntry(format, path, client.stat(path)));
  }
}
