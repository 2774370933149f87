package io.spatefs.store.raft;

import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.RaftVote;
import io.spatefs.protocol.wire.StoreMember;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in elections, as a voter and as a candidate. A pre-vote precedes each campaign,
 * so a replica that alone has lost its leader disturbs nobody.
 */
final class Election {
  /** After a restart of all replicas the preferred leader campaigns first, by this much. */
  private static final int STARTUP_DELAY_TICKS = 12;

  /** How the election changes the replica's role. */
  interface Listener {
    /** The term has risen, or the replica has voted. {@code candidate} is the likely leader. */
    void onTermChanged(@Nullable StoreMember candidate);

    void onElected();
  }

  private final ReplicaContext context;
  private final RaftLog log;
  private final RecoveryGate gate;
  private final RandomGenerator random;
  private final Listener listener;

  /** Empty unless a pre-vote is in progress. */
  private final Set<StoreMember> preVotes = new HashSet<>();

  /** The votes for this replica in the current term. */
  private final Set<StoreMember> votes = new HashSet<>();

  private boolean candidate;
  private int ticksUntilPreVote;
  private int ticksSincePreVote;

  /** While this is positive, the replica knows a live leader and refuses pre-votes. */
  private int leaderTicksLeft;

  private long refusedPreVoteCount;

  Election(ReplicaContext context, RecoveryGate gate, RandomGenerator random, Listener listener) {
    this.context = context;
    this.log = context.log();
    this.gate = gate;
    this.random = random;
    this.listener = listener;
    ticksUntilPreVote = getRank(context.self()) == 0 ? 0 : STARTUP_DELAY_TICKS;
  }

  private int getRank(StoreMember member) {
    return log.getConfiguration().listMembers().indexOf(member);
  }

  long getRefusedPreVoteCount() {
    return refusedPreVoteCount;
  }

  boolean isPreVoting() {
    return !preVotes.isEmpty();
  }

  /** Adopts {@code term} if it is later than the replica's. */
  void observeTerm(long term) {
    if (term > context.getTerm()) {
      log.setVote(term, "");
      endCampaign();
      leaderTicksLeft = 0;
      listener.onTermChanged(null);
    }
  }

  void endCampaign() {
    candidate = false;
    preVotes.clear();
    votes.clear();
  }

  /** The current term's leader is alive. */
  void observeLeader() {
    endCampaign();
    ticksUntilPreVote = context.timing().getElectionTicks();
    // Another follower may have had its last message from the leader a little earlier.
    leaderTicksLeft = ticksUntilPreVote * 3 / 4;
  }

  /** The leader's process has probably exited. The pre-vote asks whether others agree. */
  void suspectLeader() {
    leaderTicksLeft = 0;
    startPreVote();
  }

  /** Is not called on a leader. */
  void handleTick() {
    leaderTicksLeft = Math.max(0, leaderTicksLeft - 1);
    ticksSincePreVote = Math.min(ticksSincePreVote + 1, Timing.RETRY_TICKS);
    if (gate.hasFloor() && --ticksUntilPreVote <= 0) {
      startPreVote();
    }
  }

  private RaftMessage.Builder createRequest(boolean preVote) {
    LogId lastId = log.getLastId();
    // A downloaded snapshot can have a later term than the replica.
    return RaftMessage.newBuilder()
        .setTerm(Math.max(Math.max(context.getTerm(), lastId.term()), gate.getFloorTerm()) + 1)
        .setVote(
            RaftMessage.Vote.newBuilder()
                .setPreVote(preVote)
                .setLastLogIndex(lastId.index())
                .setLastLogTerm(lastId.term()));
  }

  /** A voter whose removal is not committed may have the only log that can win. */
  private boolean mayCampaign(RaftMessage.Builder request) {
    return gate.allowsRequest(request)
        && !context.hasMissedSalvage(request.getTerm())
        && (log.getConfiguration().contains(context.self())
            || log.getConfiguration(context.applier().getCommitIndex()).contains(context.self()));
  }

  private void startPreVote() {
    ticksUntilPreVote = Timing.RETRY_TICKS + random.nextInt(Timing.RETRY_TICKS);
    RaftMessage.Builder request = createRequest(true);
    preVotes.clear();
    if (mayCampaign(request)) {
      ticksSincePreVote = 0;
      preVotes.add(context.self());
      broadcastRequest(request);
    }
  }

  void startCampaign() {
    RaftMessage.Builder request = createRequest(false);
    if (!mayCampaign(request)) {
      return;
    }
    long term = request.getTerm();
    log.setVote(term, Configuration.formatMember(context.self()));
    endCampaign();
    candidate = true;
    leaderTicksLeft = 0;
    postponePreVote();
    listener.onTermChanged(context.self());
    broadcastRequest(request);
    log.runAfterSync(() -> countVote(context.self(), term));
  }

  private void postponePreVote() {
    ticksUntilPreVote =
        context.timing().getElectionTicks() / 3 + random.nextInt(Timing.RETRY_TICKS);
  }

  private void broadcastRequest(RaftMessage.Builder request) {
    for (StoreMember member : log.getConfiguration().listMembers()) {
      if (!member.equals(context.self())) {
        context.sender().accept(member, request.clone());
      }
    }
  }

  /** Returns whether {@code request} is granted. The answer must wait for the log's sync. */
  boolean handleRequest(RaftMessage request) {
    RaftMessage.Vote vote = request.getVote();
    int logOrder =
        new LogId(vote.getLastLogIndex(), vote.getLastLogTerm()).compareTo(log.getLastId());
    boolean granted =
        vote.getPreVote() ? decidePreVote(request, logOrder) : castVote(request, logOrder);
    if (granted) {
      preVotes.clear();
      postponePreVote();
    }
    return granted;
  }

  private boolean decidePreVote(RaftMessage request, int logOrder) {
    // Of two simultaneous pre-votes with equal logs only one passes, or both would split the vote.
    boolean outranksSender =
        logOrder == 0
            && isPreVoting()
            && ticksSincePreVote < Timing.RETRY_TICKS - 1
            && getRank(context.self()) < getRank(request.getSender());
    if (outranksSender) {
      // The sender may have refused this replica before it lost the leader too.
      context.sender().accept(request.getSender(), createRequest(true));
    }
    return leaderTicksLeft == 0
        && request.getTerm() > context.getTerm()
        && logOrder >= 0
        && !outranksSender;
  }

  private boolean castVote(RaftMessage request, int logOrder) {
    String name = Configuration.formatMember(request.getSender());
    RaftVote previous = log.getVote();
    boolean unpledged =
        request.getTerm() > previous.getTerm()
            || (request.getTerm() == previous.getTerm() && previous.getCandidate().isEmpty());
    if (!unpledged || logOrder < 0) {
      observeTerm(request.getTerm());
      return false;
    }
    log.setVote(request.getTerm(), name);
    endCampaign();
    leaderTicksLeft = 0;
    listener.onTermChanged(request.getSender());
    return true;
  }

  void handleResult(StoreMember voter, RaftMessage.VoteResult result) {
    if (!result.getGranted()) {
      refusedPreVoteCount += result.getPreVote() ? 1 : 0;
    } else if (!result.getPreVote()) {
      countVote(voter, result.getRequestedTerm());
    } else if (isPreVoting() && result.getRequestedTerm() > context.getTerm()) {
      preVotes.add(voter);
      // On a slow disk, the sync of an earlier campaign's own vote may still win that campaign.
      log.runAfterSync(
          () -> {
            if (log.getConfiguration().hasQuorum(preVotes::contains)) {
              startCampaign();
            }
          });
    }
  }

  /** Without its own synced vote, a replica could lead the same term again after a crash. */
  private void countVote(StoreMember voter, long term) {
    if (candidate && term == context.getTerm()) {
      votes.add(voter);
      if (votes.contains(context.self()) && log.getConfiguration().hasQuorum(votes::contains)) {
        observeLeader();
        listener.onElected();
      }
    }
  }
}
