package io.spatefs.platform;

import io.spatefs.protocol.wire.InstanceProcess;
import io.spatefs.protocol.wire.InstanceSignal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The platform that runs namenode instances. Methods are called on the coordinator's event loop and
 * never block. Any request may be lost: the coordinator learns of an instance from its lease
 * renewals, and repeats what had no effect.
 */
public interface FunctionPlatform {
  /** Returns the most instances that the reachable machines can have, the running ones included. */
  int getCapacity();

  /** Returns the number of instances beyond which more of them add no CPU. */
  default int getCoreCount() {
    return getCapacity();
  }

  /** Returns how many cores are known to be idle on the machines that can start an instance. */
  default int getIdleCoreCount() {
    return 0;
  }

  /** Returns the addresses of the platform's machines that cannot start an instance now. */
  default List<String> listUnavailableInvokers() {
    return List.of();
  }

  /** Requests an instance with {@code instanceId}. Returns false if there is no free capacity. */
  boolean startInstance(long instanceId);

  /**
   * Requests an instance on {@code host}, which is one of {@link #listHosts}. With {@code train},
   * the instance compiles its code by a training run.
   */
  default boolean startInstance(long instanceId, Host host, boolean train) {
    return startInstance(instanceId);
  }

  /**
   * Returns the machines that can start, suspend and resume instances now. A platform that cannot
   * suspend returns none: it then has no spares, and chooses each instance's machine itself.
   */
  default List<Host> listHosts() {
    return List.of();
  }

  /** Requests the suspension or resumption of an instance, which {@link #listInstances} shows. */
  default void setSuspended(long instanceId, boolean suspended) {
    signalInstance(instanceId, suspended ? InstanceSignal.SUSPEND : InstanceSignal.RESUME, _ -> {});
  }

  /** Requests the end of an instance, frozen or not. Ignores an unknown {@code instanceId}. */
  void stopInstance(long instanceId);

  /** Injects a fault. {@code callback} receives whether {@code signal} was delivered. */
  void signalInstance(long instanceId, InstanceSignal signal, Consumer<Boolean> callback);

  /** Returns the instances that had not exited when the platform last reported. */
  List<InstanceProcess> listInstances();

  /** Returns those of {@link #listInstances} that {@link #stopInstance} can reach now. */
  default List<InstanceProcess> listReachableInstances() {
    return listInstances();
  }

  /**
   * Passes {@code listener}, on any thread, the id of an instance that will certainly never run
   * again. Its lease is then not awaited, so a false report can cause a stale read (L2). An omitted
   * report only costs that wait.
   */
  default void addExitListener(LongConsumer listener) {}
}
