package io.spatefs.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.spatefs.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class CompilerOptionsTest {
  /** Once this passes, the client can avoid JDK-8385993 without options of its user's JVM. */
  @Test
  @ExpectedFailure("only the command line can disable ReduceAllocationMerges")
  void libraryCanDisableReduceAllocationMerges() {
    var writableOptions =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getDiagnosticOptions();

    assertThat(writableOptions).map(VMOption::getName).contains("ReduceAllocationMerges");
  }
}
