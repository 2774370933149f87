package io.spatefs.interop;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class MountLateCallerIT extends MountFixture {
  @Test
  void starvedStatLeavesNothingStale() throws IOException {
    assumeTrue(IS_ROOT, "only root can share a mount");
    assumeTrue(
        new ProcessBuilder("chrt", "--fifo", "2", "true").start().onExit().join().exitValue() == 0,
        "real-time scheduling is forbidden");
    runTestClass("StarvedStatTest");
  }

  @Test
  void stalledListingOnlyDelaysOtherCalls() throws IOException {
    assumeTrue(IS_ROOT, "only root can stall a system call with userfaultfd");
    runTestClass("StalledListingTest");
  }

  private void runTestClass(String className) throws IOException {
    runPythonTests(
        "late_callers.py",
        getTestMount("shared"),
        getOperatorMount(),
        TestCluster.SPATE,
        cluster.getOperatorConfig().toString(),
        className);
  }
}
