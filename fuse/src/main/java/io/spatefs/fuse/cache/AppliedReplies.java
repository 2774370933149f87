package io.spatefs.fuse.cache;

import io.spatefs.fuse.libfuse.Callback.Member;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.fuse.libfuse.RequestObserver;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Detects that the kernel has applied a reply. The caller does that when it next runs, and the
 * usual sign of it is the caller's next request.
 */
public final class AppliedReplies implements RequestObserver {
  /** A thread that has sent no request for this long is idle, and not waiting for a CPU. */
  static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A timeout that starts within this time of its grant ends by its deadline. */
  static final long MARGIN_NANOS = 50_000_000;

  /** It exceeds every lease, so a reply that is written this late has no timeout. */
  static final long MAX_LEASE_NANOS = 500_000_000;

  /** A thread does not wait for these, so they can overtake its earlier replies. */
  private static final Set<Member> BACKGROUND_MEMBERS =
      EnumSet.of(
          Member.READ,
          Member.WRITE,
          Member.RELEASE,
          Member.RELEASEDIR,
          Member.FORGET,
          Member.RETRIEVE_REPLY);

  private final LongSupplier clockNanos;
  private final ThreadProbe probe;
  private final Map<Integer, PendingReply> pendingByThreadId = new ConcurrentHashMap<>();

  public interface ThreadProbe {
    /** Returns false if {@code thread} may have yet to apply a reply, which is a listing or not. */
    boolean hasAppliedReply(CallingThread thread, boolean listing);
  }

  private record PendingReply(
      CallingThread thread, boolean listing, long startNanos, CompletableFuture<Void> applied) {}

  public AppliedReplies(LongSupplier clockNanos, ThreadProbe probe) {
    this.clockNanos = clockNanos;
    this.probe = probe;
  }

  /** Must precede the reply to {@code thread}, whose id is not 0. */
  CompletableFuture<Void> trackReply(CallingThread thread, boolean listing) {
    return pendingByThreadId.computeIfAbsent(
            thread.id(),
            _ ->
                new PendingReply(
                    thread, listing, clockNanos.getAsLong(), new CompletableFuture<>()))
        .applied;
  }

  /** Ends the tracking of threads that have exited, and of replies that have timed out. */
  void removeEndedThreads(LongPredicate isRunning) {
    completeReplies(
        reply -> getAgeNanos(reply) >= TIMEOUT_NANOS || !isRunning.test(reply.thread.id()));
  }

  /** Finds the threads that have applied a reply and sent no request. This can block. */
  void probeThreads() {
    completeReplies(
        reply ->
            getAgeNanos(reply) >= MAX_LEASE_NANOS
                && probe.hasAppliedReply(reply.thread, reply.listing));
  }

  @Override
  public void observeRequest(CallingThread thread, Member member, long nodeId) {
    PendingReply reply = pendingByThreadId.get(thread.id());
    if (reply != null && !BACKGROUND_MEMBERS.contains(member)) {
      completeReply(reply);
    }
  }

  private long getAgeNanos(PendingReply reply) {
    return clockNanos.getAsLong() - reply.startNanos;
  }

  private void completeReplies(Predicate<PendingReply> isApplied) {
    pendingByThreadId.values().stream().filter(isApplied).forEach(this::completeReply);
  }

  private void completeReply(PendingReply reply) {
    pendingByThreadId.remove(reply.thread.id(), reply);
    reply.applied.complete(null);
  }
}
