package io.spatefs.demo;

import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.wire.InstanceSignal;
import io.spatefs.protocol.wire.InstanceStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Kills one instance, and freezes and wakes another, as the load passes the scheduled seconds. */
final class DemoFaults {
  private final ControlClient control;
  private final Map<Integer, InstanceSignal> schedule;
  private final PrintWriter output;
  private final List<InstanceStatus> targets = new ArrayList<>();

  DemoFaults(ControlClient control, Map<Integer, InstanceSignal> schedule, PrintWriter output) {
    this.control = control;
    this.schedule = schedule;
    this.output = output;
  }

  synchronized void injectFault(int second) {
    InstanceSignal signal = schedule.get(second);
    if (signal == null) {
      return;
    }
    try {
      InstanceStatus target =
          signal == InstanceSignal.CONT && !targets.isEmpty()
              ? targets.getLast()
              : findBusiestInstance();
      if (!control.signalInstance(target.getInstanceId(), signal)) {
        throw new IOException("instance " + target.getAddress() + " has exited");
      }
      targets.add(target);
      String action =
          switch (signal) {
            case KILL -> "killed";
            case STOP -> "froze";
            default -> "woke";
          };
      output.println(
          "        >>> "
              + action
              + " instance "
              + target.getAddress()
              + " (pid "
              + target.getPid()
              + ") with SIG"
              + signal);
    } catch (IOException e) {
      output.println("        >>> cannot send SIG" + signal + ": " + e.getMessage());
    }
  }

  synchronized boolean hasInjectedAll() {
    return targets.size() == schedule.size();
  }

  private InstanceStatus findBusiestInstance() throws IOException {
    return control.getStatus().getInstancesList().stream()
        .filter(
            instance ->
                targets.stream()
                    .noneMatch(target -> target.getInstanceId() == instance.getInstanceId()))
        .max(Comparator.comparingInt(InstanceStatus::getAssignedPartitionCount))
        .orElseThrow(() -> new IOException("no instance is running"));
  }
}
