package io.spatefs.namenode.warmup;

import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.lease.QuorumClock;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.LeaseId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The lease of a warm-up namenode, whose peers never fail. */
final class PermanentLease implements Lease, QuorumClock {
  private final EventLoop loop;
  private final LeaseId leaseId;

  PermanentLease(EventLoop loop, LeaseId leaseId) {
    this.loop = loop;
    this.leaseId = leaseId;
  }

  @Override
  public void start(Listener listener) {
    listener.onGenerationStart(leaseId);
  }

  @Override
  public void activate() {}

  @Override
  public boolean isValid() {
    return true;
  }

  @Override
  public long getFleetTimeMicros() {
    return loop.getWallClockMicros();
  }

  @Override
  public void advanceFleetTime(long micros) {}

  @Override
  public void revokeOwner(LeaseId target, int partition, LongConsumer callback) {
    loop.execute(() -> callback.accept(0));
  }

  @Override
  public QuorumClock getQuorumClock() {
    return this;
  }

  @Override
  public long createMark() {
    return loop.getMonotonicNanos() / 1_000;
  }

  @Override
  public boolean hasElapsed(long mark, long micros) {
    return createMark() - mark >= micros;
  }

  @Override
  public EventLoop.Timer awaitElapsed(long mark, long micros, Runnable callback) {
    return loop.schedule(
        Duration.ofNanos(Math.max(0, mark + micros - createMark()) * 1_000), callback);
  }

  @Override
  public void listHolders(Consumer<List<LeaseId>> callback) {
    // The second holder never acknowledges, so a broadcast also runs its revocation.
    loop.execute(
        () ->
            callback.accept(
                List.of(leaseId, LeaseId.newBuilder().setAddress(leaseId.getAddress()).build())));
  }

  @Override
  public void expediteReport() {}

  @Override
  public long requestConfirmation() {
    return 0;
  }

  @Override
  public long requestRenewal() {
    return 0;
  }

  @Override
  public boolean isConfirmed(long sequence) {
    return true;
  }

  @Override
  public boolean needsConfirmations() {
    return false;
  }

  @Override
  public void awaitConfirmation(long sequence, Runnable callback) {
    loop.execute(callback);
  }
}
