package io.spatefs.cli.fs;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Parameters;

/** A command whose parameters are one or more paths. */
abstract class PathsCommand extends OperandCommand {
  @Parameters(arity = "1..*", paramLabel = "PATH")
  List<String> paths = new ArrayList<>();

  @Override
  final List<String> getOperands() {
    return paths;
  }
}
