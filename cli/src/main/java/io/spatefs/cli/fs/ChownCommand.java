package io.spatefs.cli.fs;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "chown", description = "Changes the owner or group of entries.")
final class ChownCommand extends OperandCommand {
  @Option(
      names = {"-R", "--recursive"},
      description = "Changes descendants too, one at a time.")
  boolean recursive;

  @Option(names = "--no-dereference", description = "Changes a link itself, not its target.")
  boolean noDereference;

  @Parameters(index = "0", paramLabel = "[OWNER][:GROUP]")
  String ownership = "";

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "PATH")
  List<String> paths = new ArrayList<>();

  @Override
  List<String> getOperands() {
    return paths;
  }

  @Override
  void processOperand(SpateClient client, String root) throws IOException {
    String[] names = ownership.split(":", 2);
    AttributeChanges changes = new AttributeChanges();
    if (!names[0].isEmpty()) {
      changes.setOwner(names[0]);
    }
    if (names.length == 2 && !names[1].isEmpty()) {
      changes.setGroup(names[1]);
    }
    visitTree(
        client,
        root,
        (noDereference || recursive) && !root.endsWith("/")
            ? client.statLink(root)
            : client.statForWrite(root),
        recursive,
        (path, attributes) ->
            // A link below the operand is changed itself. The id stops a link that replaces a
            // directory.
            client.execute(
                changes
                    .createRequest(SpatePath.parse(path))
                    .setExpectedId(attributes.getId())
                    .setFollowSymlink(attributes.getType() != EntryType.SYMLINK)));
  }
}
