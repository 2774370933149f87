package io.spatefs.cli;

import io.spatefs.observability.CoordinatorEndpoint;
import io.spatefs.observability.StoreEndpoint;
import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Adds HTTP listeners to the server roles, whose own modules need no HTTP dependency. */
final class RoleEndpoints {
  private RoleEndpoints() {}

  /** Starts the listener that belongs to the parsed {@code command}, if it has one. */
  static void startEndpoint(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    try {
      switch (spec.qualifiedName()) {
        case "spate coordinator" ->
            CoordinatorEndpoint.start(
                loadSettings(spec), spec.findOption("--index").<Integer>getValue());
        case "spate store run" ->
            StoreEndpoint.start(loadSettings(spec), spec.findOption("--address").getValue());
        default -> {}
      }
    } catch (IOException | RuntimeException e) {
      throw new CommandLine.ExecutionException(command, e.getMessage(), e);
    }
  }

  private static Settings loadSettings(CommandSpec spec) {
    return spec.mixins().values().stream()
        .map(CommandSpec::userObject)
        .filter(ConfigOptions.class::isInstance)
        .map(ConfigOptions.class::cast)
        .findFirst()
        .orElseThrow()
        .loadSettings();
  }
}
