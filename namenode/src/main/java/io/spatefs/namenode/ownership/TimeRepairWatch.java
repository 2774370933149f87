package io.spatefs.namenode.ownership;

import io.spatefs.namenode.instance.Environment;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.wire.PartitionHeader;
import io.spatefs.protocol.wire.PartitionState;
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

  private void pollEpoch() {
    if (!polling && (initialEpoch == null || !environment.lease().isValid())) {
      polling = true;
      environment.store().readState(Partitioning.ROOT_PARTITION, this::handleState);
    }
  }

  private void handleState(PartitionState state) {
    polling = false;
    int epoch = Messages.parse(PartitionHeader.parser(), state.getHeader()).getTimeEpoch();
    if (initialEpoch == null) {
      initialEpoch = epoch;
    } else if (epoch > initialEpoch) {
      environment.loop().haltProcess();
    }
  }
}
