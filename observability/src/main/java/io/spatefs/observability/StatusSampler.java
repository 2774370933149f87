package io.spatefs.observability;

import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.wire.FleetStatus;
import io.spatefs.store.StoreAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the assigning coordinator and the store nodes for their state. Needs the cluster secret. */
public final class StatusSampler implements AutoCloseable {
  /** Bounds the load that any number of viewers put on the servers. */
  private static final Duration MAX_AGE = Duration.ofMillis(800);

  private final ControlClient control;
  private final StoreAdmin store;
  private final ContentDirectoryCheck contents;
  private final Supplier<List<String>> callerCheck;
  private final StatusAssembler assembler = new StatusAssembler();
  private @Nullable Sample latest;

  /** {@code fleet} is empty if no coordinator answered. */
  record Sample(long endNanos, FleetStatus fleet, ClusterStatus status) {}

  public StatusSampler(Settings settings) {
    this(settings, List::of);
  }

  /** {@code callerCheck} returns further problems for each sample. */
  public StatusSampler(Settings settings, Supplier<List<String>> callerCheck) {
    this.callerCheck = callerCheck;
    control = new ControlClient(settings, ControlClient.SHORT_TIMEOUT);
    store = new StoreAdmin(settings);
    contents = new ContentDirectoryCheck(settings);
  }

  /** Returns the status. A server that does not answer appears among its problems. */
  public ClusterStatus getStatus() {
    return getSample().status();
  }

  synchronized Sample getSample() {
    if (latest == null || System.nanoTime() - latest.endNanos() > MAX_AGE.toNanos()) {
      FleetStatus fleet = FleetStatus.getDefaultInstance();
      List<String> fleetErrors = new ArrayList<>(contents.listProblems());
      fleetErrors.addAll(callerCheck.get());
      try {
        fleet = control.getStatus();
      } catch (IOException e) {
        fleetErrors.add(String.valueOf(e.getMessage()));
      }
      ClusterStatus status = assembler.assembleStatus(fleet, store.getStatus(), fleetErrors);
      latest = new Sample(System.nanoTime(), fleet, status);
    }
    return latest;
  }

  @Override
  public void close() {
    control.close();
    store.close();
  }
}
