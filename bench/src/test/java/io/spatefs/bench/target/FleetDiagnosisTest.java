package io.spatefs.bench.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.spatefs.bench.report.FleetActivity;
import io.spatefs.bench.report.FleetActivity.Cause;
import io.spatefs.protocol.wire.InstanceStatus;
import io.spatefs.protocol.wire.LoadReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class FleetDiagnosisTest {
  private static InstanceStatus createStatus(int id, int partitionCount, double utilization) {
    return InstanceStatus.newBuilder()
        .setInstanceId(id)
        .setAddress("host:" + id)
        .setAssignedPartitionCount(partitionCount)
        .setEventLoopUtilization(utilization)
        .setReport(
            LoadReport.newBuilder()
                .setOwnedPartitionCount(partitionCount)
                .setReadP99Micros((int) (utilization * 1e5)))
        .build();
  }

  @Test
  void slowestOwnersComeFirstWithTheirCauses() {
    FleetDiagnosis diagnosis = new FleetDiagnosis();
    diagnosis.diagnoseFleet(List.of(createStatus(1, 0, 0), createStatus(2, 8, 0.5)), 1);
    FleetActivity activity =
        diagnosis.diagnoseFleet(
            List.of(createStatus(1, 3, 0.1), createStatus(2, 5, 0.9), createStatus(3, 0, 0)),
            1_000_000_000);
    assertThat(activity.servingCount()).isEqualTo(2);
    assertThat(activity.slowestInstances())
        .extracting(FleetActivity.Instance::address, FleetActivity.Instance::causes)
        .containsExactly(
            tuple("host:2", List.of(Cause.HANDING_OFF, Cause.SATURATED)),
            tuple("host:1", List.of(Cause.STARTING, Cause.ACQUIRING)));
  }
}
