package io.spatefs.store.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.time.Duration;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Lets only the better of two simultaneous candidates pass the pre-vote, because a split vote costs
 * another election timeout. Dropping a pre-vote is always safe.
 */
final class PreVoteArbiter {
  /** Shorter than the interval between one candidate's pre-votes, so it cannot starve others. */
  private static final long CONFLICT_WINDOW_NANOS =
      Duration.ofMillis(GroupOptions.ELECTION_CHECK_MILLIS * 4 / 5).toNanos();

  private static final Comparator<RequestVoteRequest> CANDIDATE_ORDER =
      Comparator.comparingLong(RequestVoteRequest::getLastLogTerm)
          .thenComparingLong(RequestVoteRequest::getLastLogIndex)
          .thenComparing(RequestVoteRequest::getServerId);

  private @Nullable RequestVoteRequest lastAdmitted;
  private long lastAdmittedNanos;

  /** Returns whether a pre-vote request, inbound or outbound, may proceed. */
  synchronized boolean admitPreVote(RequestVoteRequest request) {
    long nowNanos = System.nanoTime();
    if (lastAdmitted != null
        && nowNanos - lastAdmittedNanos < CONFLICT_WINDOW_NANOS
        && CANDIDATE_ORDER.compare(request, lastAdmitted) < 0) {
      return false;
    }
    lastAdmitted = request;
    lastAdmittedNanos = nowNanos;
    return true;
  }
}
