package io.spatefs.cli.fs;

import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rewrite",
    description =
        "Copies adopted files, and those of version 0.1, into encrypted blobs with checksums.")
final class RewriteCommand extends PathsCommand {
  @Option(
      names = {"-R", "--recursive"},
      description = "Rewrites descendants too, one at a time.")
  boolean recursive;

  @Override
  void processOperand(SpateClient client, String root) throws IOException {
    Attributes top = client.statForWrite(root);
    if (Entries.isDirectory(top) && !recursive) {
      throw new IllegalArgumentException(root + " is a directory; -R rewrites the files below it");
    }
    try (FileContents contents = new FileContents(client, config.loadSettings())) {
      visitTree(
          client,
          root,
          top,
          recursive,
          (path, attributes) -> {
            if (attributes.getType() == EntryType.FILE && attributes.getSize() > 0) {
              try (OpenFile file =
                  contents.openForWrite(
                      Requests.openForWrite(SpatePath.parse(path), false)
                          .setExpectedId(attributes.getId()))) {
                file.rewrite();
              }
            }
          });
    }
  }
}
