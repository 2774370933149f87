package io.spatefs.namenode.ownership;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.LeaseId;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.store.MetadataStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends an instance that was left running during a time repair, because its next renewal would bring
 * the future time back. The coordinators are stopped then, so only the store can tell.
 */
public final class TimeRepairWatch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Environment environment;
  private @Nullable Integer initialEpoch;
  private boolean polling;

  public TimeRepairWatch(Environment environment) {
    this.environment = environment;
  }

  public void start() {
    environment.loop().scheduleRepeating(POLL_INTERVAL, this::pollEpoch);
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
    if (!polling && (initialEpoch == null || !environment.lease().isValid())) {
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
    PartitionHeader header = Messages.parse(PartitionHeader.parser(), state.getHeader());
    int epoch = Math.max(header.getTimeEpoch(), header.getTimeRepair().getTimeEpoch());
    if (initialEpoch == null) {
      initialEpoch = epoch;
    } else if (epoch > initialEpoch) {
      environment.loop().haltProcess();
      return false;
    }
    return true;
  }
}
