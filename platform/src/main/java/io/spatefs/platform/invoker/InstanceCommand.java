package io.spatefs.platform.invoker;

import io.spatefs.protocol.wire.StartRequest;
import java.io.IOException;
import java.util.List;

/** Builds the command line of an instance. */
@FunctionalInterface
public interface InstanceCommand {
  /** The result must contain the instance id, which tells the process from any other. */
  List<String> buildArguments(StartRequest request, String address);

  /**
   * Rereads the instances' settings. Returns true if a suspended one may no longer find the store.
   */
  default boolean updateSettings() throws IOException {
    return false;
  }
}
