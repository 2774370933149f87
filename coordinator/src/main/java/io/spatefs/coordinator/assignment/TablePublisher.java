package io.spatefs.coordinator.assignment;

import io.spatefs.coordinator.RunningClock;
import io.spatefs.coordinator.fleet.Fleet;
import io.spatefs.coordinator.fleet.Instance;
import io.spatefs.coordinator.time.TimeQuorum;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.RoutingTables;
import io.spatefs.protocol.RoutingView;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.CoordinatorMessage;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.RoutingDelta;
import io.spatefs.protocol.wire.RoutingReply;
import io.spatefs.protocol.wire.RoutingRequest;
import io.spatefs.protocol.wire.RoutingTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Holds the newest routing table, and distributes it to instances and clients. */
public final class TablePublisher {
  /**
   * An instance whose table stays old for this long has missed a delta, and gets the whole table.
   */
  private static final Duration RESEND_DELAY = Duration.ofMillis(300);

  private static final Duration TABLE_REQUEST_INTERVAL = Duration.ofMillis(100);
  public static final long OFFSETS_PER_COORDINATOR = 65_521;

  /** An instance has reported {@code version}, an old one, since {@code sinceNanos}. */
  private record Lag(long version, long sinceNanos) {}

  private final EventLoop loop;
  private final RunningClock clock;
  private final TimeQuorum time;
  private final Fleet fleet;
  private final int partitionCount;

  /**
   * Differs between coordinators, and almost surely between two processes of one. A restarted
   * assigner may not have seen its predecessor's last table, and a delta applied to another table
   * of the same version gives routes that never converge.
   */
  private final long versionOffset;

  private final Map<Connection, Lag> lags = new HashMap<>();
  private RoutingView view = new RoutingView(RoutingTable.getDefaultInstance());
  private long lastTableRequestNanos;
  private boolean clientAhead;

  public TablePublisher(
      EventLoop loop,
      RunningClock clock,
      TimeQuorum time,
      Settings settings,
      int coordinatorIndex,
      Fleet fleet) {
    this.loop = loop;
    this.clock = clock;
    this.time = time;
    this.fleet = fleet;

    versionOffset =
        OFFSETS_PER_COORDINATOR * coordinatorIndex
            + Math.floorMod(loop.getWallClockMicros(), OFFSETS_PER_COORDINATOR);
    partitionCount = settings.getInt(Setting.PARTITION_COUNT, 1, Partitioning.MAX_PARTITION_COUNT);
  }

  public RoutingView getView() {
    return view;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  /** Replaces the current table if {@code table} is newer. */
  public void adoptTable(RoutingTable table) {
    if (table.getVersion() > view.getVersion()) {
      view = new RoutingView(table);
      clientAhead = false;
    }
  }

  /**
   * Returns whether a client has a newer table. Its assigner may have crashed before any server got
   * it, and the client keeps it until a still newer one is published.
   */
  boolean isClientAhead() {
    return clientAhead;
  }

  void publishDelta(RoutingDelta.Builder delta) {
    // The clock orders versions across restarts.
    long sequence =
        Math.max(
            view.getVersion() / RoutingTables.VERSION_STRIDE + 1,
            time.getFleetTimeMicros() / 1_000);
    delta.setVersion(sequence * RoutingTables.VERSION_STRIDE + versionOffset);
    adoptTable(RoutingTables.applyDelta(view.getTable(), delta.build()));
    Envelope envelope =
        Envelope.newBuilder()
            .setCoordinator(CoordinatorMessage.newBuilder().setTableDelta(delta))
            .build();
    for (Instance instance : fleet.getInstances()) {
      Connection connection = instance.getConnection();
      if (connection != null && fleet.isLive(instance)) {
        connection.send(envelope);
      }
    }
  }

  /**
   * Sends the whole table to an instance that reports {@code version}, if no delta will reach it.
   */
  public void updateInstance(Connection connection, long version, boolean assigner) {
    if (version >= view.getVersion()) {
      lags.remove(connection);
      return;
    }
    Lag lag = lags.get(connection);
    boolean newLag = lag == null || lag.version != version;
    boolean overdue =
        lag == null
            ? assigner && version == 0
            : !newLag && clock.hasElapsed(lag.sinceNanos, RESEND_DELAY);
    if (overdue) {
      sendTable(connection);
    }
    if (overdue || newLag) {
      lags.put(connection, new Lag(version, clock.getNanos()));
    }
  }

  public void sendTable(Connection connection) {
    connection.send(
        Envelope.newBuilder()
            .setCoordinator(CoordinatorMessage.newBuilder().setTable(view.getTable()))
            .build());
  }

  public void recordClose(Connection closed) {
    lags.remove(closed);
  }

  /** Returns whether to ask an instance that reports {@code version} for its table. */
  public boolean tryRequestTable(long version) {
    if (version <= view.getVersion()
        || !clock.hasElapsed(lastTableRequestNanos, TABLE_REQUEST_INTERVAL)) {
      return false;
    }
    lastTableRequestNanos = clock.getNanos();
    return true;
  }

  public RoutingReply answerRequest(RoutingRequest request) {
    clientAhead |= request.getKnownVersion() > view.getVersion();
    return view.answerRequest(request, partitionCount, time.getFleetTimeMicros(), loop.getRandom());
  }
}
