package io.spatefs.chaos.scenario;

import io.spatefs.platform.local.Role;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The faults of {@link RandomScenario}. */
enum FaultKind {
  KILL_INSTANCE(5, null),
  FREEZE_INSTANCE(5, null),
  RESIZE_FLEET(2, null),
  KILL_CLIENT(1, null),
  FREEZE_CLIENT(1, null),
  PARTITION_CLIENTS(1, null),
  KILL_STORE(1, Role.STORE),
  FREEZE_STORE(1, Role.STORE),
  PARTITION_STORE(1, Role.STORE),
  KILL_COORDINATOR(1, Role.COORDINATOR),
  FREEZE_COORDINATOR(1, Role.COORDINATOR),
  KILL_INVOKER(1, Role.INVOKER),
  FREEZE_INVOKER(1, Role.INVOKER),
  KILL_ALL_INSTANCES(0, null),
  KILL_ALL_STORES(0, Role.STORE),
  FREEZE_ALL_STORES(0, Role.STORE),
  KILL_TWO_COORDINATORS(0, Role.COORDINATOR),
  FREEZE_TWO_COORDINATORS(0, Role.COORDINATOR);

  /** The relative frequency in the default mix. Outages, with 0, run only on request. */
  final int defaultWeight;

  /** Not null if the fault needs the process records of a local cluster. */
  final @Nullable Role role;

  FaultKind(int defaultWeight, @Nullable Role role) {
    this.defaultWeight = defaultWeight;
    this.role = role;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
