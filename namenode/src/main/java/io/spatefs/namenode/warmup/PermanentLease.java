package io.spatefs.namenode.warmup;

import io.spatefs.namenode.lease.Lease;
import io.spatefs.namenode.lease.SendTimeVerifier;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Holder;
import java.util.List;
import java.util.function.Consumer;

/** The lease of a warm-up namenode, whose peers never fail. */
final class PermanentLease implements Lease {
  private final EventLoop loop;
  private final Holder holder;

  PermanentLease(EventLoop loop, Holder holder) {
    this.loop = loop;
    this.holder = holder;
  }

  @Override
  public void start(Listener listener) {
    listener.onGenerationStart(holder);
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
  public void expel(Holder target, int partition, Runnable callback) {
    loop.execute(callback);
  }

  @Override
  public void listHolders(Consumer<List<Holder>> callback) {
    // The second holder never acknowledges, so a broadcast also runs its expulsion.
    loop.execute(
        () ->
            callback.accept(
                List.of(holder, Holder.newBuilder().setAddress(holder.getAddress()).build())));
  }

  @Override
  public void expediteReport() {}

  @Override
  public void requestRenewal() {}

  /** Returns a verifier that accepts every message. */
  @Override
  public SendTimeVerifier getSendTimeVerifier() {
    return new SendTimeVerifier(loop, 0);
  }

  @Override
  public boolean hasLocalMajority() {
    return true;
  }

  @Override
  public void confirm(Runnable callback) {
    loop.execute(callback);
  }
}
