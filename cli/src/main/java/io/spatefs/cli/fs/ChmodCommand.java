package io.spatefs.cli.fs;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "chmod", description = "Changes the mode of entries.")
final class ChmodCommand extends OperandCommand {
  @Option(
      names = {"-R", "--recursive"},
      description = "Changes descendants too, one at a time.")
  boolean recursive;

  @Parameters(index = "0", paramLabel = "MODE", description = "Such as 640 or u+x,go-w.")
  String expression = "";

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "PATH")
  List<String> paths = new ArrayList<>();

  /** Makes a mode such as {@code -x} a parameter, not an unknown option. */
  @Spec
  void configureParser(CommandSpec command) {
    command.parser().unmatchedOptionsArePositionalParams(true);
  }

  @Override
  List<String> getOperands() {
    // Reports an invalid mode once, not for each entry.
    Modes.applyExpression(expression, 0, false);
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String root) throws IOException {
    visitTree(
        client,
        root,
        client.statForWrite(root),
        recursive,
        (path, attributes) -> {
          if (attributes.getType() != EntryType.SYMLINK) {
            int mode =
                Modes.applyExpression(
                    expression, attributes.getMode(), Entries.isDirectory(attributes));
            client
                .withoutDirectoryTimes()
                .setAttributes(
                    path, new AttributeChanges().setMode(mode).setExpectedId(attributes.getId()));
          }
        });
  }
}
