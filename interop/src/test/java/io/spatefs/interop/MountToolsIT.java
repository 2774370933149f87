package io.spatefs.interop;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs coreutils, tar, rsync and git on a mount. */
class MountToolsIT extends MountFixture {
  @Test
  void givesResultsOfLocalDisk() throws IOException {
    // The script has a timeout for each command.
    runPythonTests(
        Duration.ofMinutes(15),
        "mount_tools.py",
        IS_ROOT ? getTestMount("shared") : userMount,
        getOperatorMount());
  }
}
