package io.spatefs.namenode.ownership;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.store.MetadataStore;
import java.time.Duration;

/**
 * Ends an instance that was left running during a time repair, because its next renewal would bring
 * the future time back. The coordinators are stopped then, so only the store can tell.
 */
public final class TimeRepairWatch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Environment environment;
  private int initialEpoch;
  private boolean polling;

  public TimeRepairWatch(Environment environment) {
    this.environment = environment;
  }

  /**
   * Reads the store's epoch, and then runs {@code callback}. Until then the instance must take no
   * time from a coordinator, because that could be from before a repair that the read includes.
   */
  public void start(Runnable callback) {
    environment
        .store()
        .readState(
            Partitioning.ROOT_PARTITION,
            state -> {
              initialEpoch = parseEpoch(state);
              environment.loop().scheduleRepeating(POLL_INTERVAL, this::pollEpoch);
              callback.run();
            });
  }

  /** Runs {@code callback} unless the store has a later repair, complete or not. */
  public void checkEpoch(Runnable callback) {
    environment
        .store()
        .claim(
            Partitioning.ROOT_PARTITION,
            MetadataStore.IMPOSSIBLE_EPOCH,
            LeaseId.getDefaultInstance(),
            state -> {
              if (acceptState(state)) {
                callback.run();
              }
            });
  }

  private void pollEpoch() {
    if (!polling && !environment.lease().isValid()) {
      polling = true;
      environment
          .store()
          .readState(
              Partitioning.ROOT_PARTITION,
              state -> {
                polling = false;
                acceptState(state);
              });
    }
  }

  private boolean acceptState(PartitionState state) {
    if (parseEpoch(state) > initialEpoch) {
      environment.loop().haltProcess();
      return false;
    }
    return true;
  }

  private static int parseEpoch(PartitionState state) {
    PartitionHeader header = Messages.parse(PartitionHeader.parser(), state.getHeader());
    return Math.max(header.getTimeEpoch(), header.getTimeRepair().getTimeEpoch());
  }
}
