package io.spatefs.client.content;

import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Loads the {@link DataSeeker} of the class path at its first use. */
final class InstalledSeeker {
  static final DataSeeker INSTANCE = loadSeeker(DataSeeker.class.getClassLoader());

  private InstalledSeeker() {}

  static DataSeeker loadSeeker(ClassLoader loader) {
    try {
      DataSeeker seeker =
          ServiceLoader.load(DataSeeker.class, loader).findFirst().orElse(DataSeeker.NONE);
      // Links the native function. No descriptor has this number.
      seeker.findData(-1, 0);
      return seeker;
    } catch (LinkageError | ServiceConfigurationError e) {
      // A program with spate.jar may run on Java 17, or deny native access.
      return DataSeeker.NONE;
    }
  }
}
