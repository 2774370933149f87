package io.spatefs.platform.invoker;

import io.spatefs.protocol.wire.StartRequest;
import java.util.List;

/** Builds the command line of an instance. */
@FunctionalInterface
public interface InstanceCommand {
  /** The result must contain the instance id, which tells the process from any other. */
  List<String> buildArguments(StartRequest request, String address);
}
