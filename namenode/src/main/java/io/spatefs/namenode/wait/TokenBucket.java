package io.spatefs.namenode.wait;

import io.spatefs.protocol.runtime.EventLoop;
import java.util.function.LongSupplier;

/** A rate limit on the loop's clock, with a burst of 100 ms. The balance may become negative. */
public final class TokenBucket {
  private final EventLoop loop;
  private final LongSupplier tokensPerSecond;
  private double balance = Double.MAX_VALUE;
  private long refillNanos;

  public TokenBucket(EventLoop loop, LongSupplier tokensPerSecond) {
    this.loop = loop;
    this.tokensPerSecond = tokensPerSecond;
    this.refillNanos = loop.getMonotonicNanos();
  }

  public boolean hasTokens() {
    long nowNanos = loop.getMonotonicNanos();
    double rate = (double) tokensPerSecond.getAsLong();
    balance = Math.min(rate / 10, balance + rate * (double) (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    return balance > 0;
  }

  public void consume(int tokenCount) {
    balance -= tokenCount;
  }
}
