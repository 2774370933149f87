package io.spatefs.cli.trash;

import io.spatefs.protocol.SpatePath;
import picocli.CommandLine.Parameters;

/** The optional PATH of a command that has an option for the whole trash instead. */
final class TrashScope {
  @Parameters(arity = "0..1", paramLabel = "PATH", description = "Default: /.")
  String path = "/";

  SpatePath parsePath() {
    return SpatePath.parse(path);
  }

  void requireNoPath(String option) {
    if (!parsePath().isRoot()) {
      throw new IllegalArgumentException(option + " takes no PATH");
    }
  }
}
