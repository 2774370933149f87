package io.spatefs.fuse.libfuse;

import io.spatefs.fuse.libfuse.Callback.Member;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * How far the thread that made a request has come. That thread, and not the write of the reply,
 * stores the reply in the kernel's caches, so an invalidation can overtake an earlier reply.
 */
public final class CallProgress {
  private static final Set<Member> PATH_WALK_MEMBERS =
      EnumSet.of(Member.LOOKUP, Member.GETATTR, Member.READLINK, Member.GETXATTR);

  /** The CPU time in /proc lags by a tick of up to 10 ms. The rest suffices for any reply. */
  private static final long APPLY_CPU_NANOS = 15_000_000;

  private static final long POLL_INTERVAL_NANOS = 100_000;

  private final CallingThread thread;
  private final Member member;
  private volatile boolean restarted;
  private volatile boolean failedStale;
  private volatile boolean replied;
  private volatile boolean applied;

  CallProgress(CallingThread thread, Member member) {
    this.thread = thread;
    this.member = member;
  }

  /** Records that {@code previous} was the same thread's last request. */
  void followRequest(CallProgress previous) {
    previous.applied = true;
    restarted =
        previous.failedStale || (previous.restarted && PATH_WALK_MEMBERS.contains(previous.member));
  }

  /** Records that the kernel itself has restarted the call. */
  public void recordRestart() {
    restarted = true;
  }

  void recordStaleError() {
    failedStale = true;
  }

  void recordReply() {
    replied = true;
  }

  /** Returns whether the kernel may be repeating a system call, which it does once after ESTALE. */
  public boolean isRestarted() {
    return restarted;
  }

  public boolean isApplied() {
    return applied;
  }

  /**
   * Waits until the thread has applied the reply, and returns false if {@code deadlineNanos} comes
   * first. The reply makes the thread runnable, so a later sleep or enough CPU time is proof.
   *
   * @param mayBlock whether applying the reply can include an uninterruptible sleep
   */
  public boolean awaitApplied(boolean mayBlock, long deadlineNanos) {
    long startCpuNanos = -1;
    while (!applied) {
      if (replied) {
        char state = thread.readState();
        if (state != 'R' && !(mayBlock && state == 'D')) {
          break;
        }
        long cpuNanos = thread.readCpuNanos();
        if (startCpuNanos < 0) {
          startCpuNanos = cpuNanos;
        } else if (!mayBlock && cpuNanos - startCpuNanos > APPLY_CPU_NANOS) {
          break;
        }
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    applied = true;
    return true;
  }
}
