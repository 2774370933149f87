package io.spatefs.platform.invoker;

import java.util.List;

/** Builds the command line of an instance. */
@FunctionalInterface
public interface InstanceCommand {
  /** The result must contain {@code instanceId}, which tells the process from any other. */
  List<String> buildArguments(long instanceId, String address);
}
