package io.spatefs.simulation.check;

import io.spatefs.chaos.history.Operation;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.simulation.cluster.SimulatedCluster;
import java.util.Objects;

/** Checks the child change times in a history, which the sequential model does not have (F4). */
public final class ChildChangeChecker {
  private ChildChangeChecker() {}

  /**
   * Throws an {@link AssertionError} if a time is behind a change that was durable before its read,
   * or has overtaken an explicit mtime that no change has.
   */
  public static void checkTimes(SimulatedCluster cluster) {
    for (Operation read : cluster.getHistory()) {
      Attributes directory = read.getAttributes();
      if (!read.request().hasGetChildChangeTime() || directory == null) {
        continue;
      }
      long micros = Objects.requireNonNull(read.reply()).getChildChangeMicros();
      long startMicros =
          cluster.getStore().getChildChangeMicros(directory.getId(), read.startNanos());
      // An intent advances the time before it is stored with the directory.
      long endMicros = cluster.getStore().getChildChangeMicros(directory.getId(), Long.MAX_VALUE);
      long setMicros = directory.getMtimeSetMicros();
      if (micros < startMicros
          || (setMicros != 0 && micros > setMicros && endMicros <= setMicros)) {
        throw new AssertionError(
            "child change time %d; stored %d to %d, mtime set at %d: %s"
                .formatted(micros, startMicros, endMicros, setMicros, read));
      }
    }
  }
}
