package io.spatefs.client.core;

import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Partitioning;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequest.OperationCase;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.NoArguments;
import io.spatefs.protocol.wire.RoutedInstance;
import io.spatefs.protocol.wire.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operation, from its first attempt to its outcome (E1 to E3). */
public final class Call {
  /**
   * A redirect adds this to the sequence. The new id is a function of the old one, so that resuming
   * from any id of the chain reaches the same ids again.
   */
  private static final long REDIRECT_SEQUENCE_STEP = 1L << 48;

  private static final int MAX_IMMEDIATE_REDIRECTS = 4;

  /**
   * An attempt that is this old is resent if its partition has a new owner and its link is silent.
   */
  private static final long REROUTE_SILENCE_NANOS = 50_000_000;

  private final ClientCore core;
  private final Router router;
  private final ClientRequest.Builder request;
  private final SpatePath path;
  private final boolean mutation;
  private final Consumer<ClientReply> callback;
  private final long startNanos;
  private final Origin origin;
  private boolean prepared;

  /** The read that asks the partition's owner for its time, before a mutation's first attempt. */
  private @Nullable Call timeQuery;

  private long callId;

  /** The link of the latest attempt, while its reply is expected. */
  private @Nullable Link link;

  private @Nullable Link failedLink;

  /** The owner in the routing table when the latest attempt was sent. */
  private @Nullable RoutedInstance owner;

  private long attemptStartNanos;

  /** The age of the latest attempt when it pinged its relay, or 0. */
  private long pingAgeNanos;

  private long resendNanos;
  private boolean timeoutExtended;
  private boolean overloaded;
  private int redirectCount;

  /** An attempt under the current id, other than the one in flight, may have executed. */
  private boolean inDoubt;

  private String lastFailure = "";

  /** Where the id and the partition of the first attempt come from. */
  enum Origin {
    NEW,
    /**
     * The caller chose the id, and may have used it before. Hints must not affect the partition.
     */
    CALLER_ID,
    RESUMED,
    /** Any answer of the partition's owner ends it, a redirect too. */
    TIME_QUERY
  }

  Call(
      ClientCore core,
      Router router,
      ClientRequest.Builder request,
      Origin origin,
      Consumer<ClientReply> callback) {
    this.core = core;
    this.router = router;
    this.request = request;
    this.origin = origin;
    this.callback = callback;
    path = SpatePath.decode(request.getPath());
    mutation = ClientRequests.isMutation(request);
    inDoubt = origin != Origin.NEW;
    startNanos = core.loop.getMonotonicNanos();
    resendNanos = startNanos;
  }

  /** Returns the latest attempt, for {@link Session#resume} after {@code OUTCOME_UNKNOWN}. */
  public ClientRequest getRequest() {
    return request.build();
  }

  private boolean readsChildren() {
    return request.getOperationCase() == OperationCase.LIST
        || request.getOperationCase() == OperationCase.GET_CHILD_CHANGE_TIME;
  }

  private SpatePath getDirectory() {
    return readsChildren() ? path : path.getParent();
  }

  void start() {
    sendAttempt(startNanos);
  }

  /** Fixes the partition and the timestamp. Returns false if that needs a reply first. */
  private boolean prepare(long nowNanos) {
    int partitionCount = core.discovery.getPartitionCount();
    if (partitionCount == 0) {
      return false;
    }
    if (origin != Origin.RESUMED) {
      request.clearRedirectedToInode();
    }
    if (origin == Origin.NEW) {
      request.setPartition(core.hints.getPartition(getDirectory(), partitionCount));
    } else if (origin == Origin.CALLER_ID) {
      request
          .setPartition(Partitioning.hashDirectory(getDirectory(), partitionCount))
          .setAttempt(1);
    }
    if (request.hasLocator()) {
      request.setPartition(request.getLocator().getPartition());
    } else if (request.hasSetLock() || request.hasTestLock()) {
      request.setPartition(FileLocks.getPartition(request.getExpectedId(), partitionCount));
    } else if (request.hasChangeLockSession()) {
      request.setPartition(
          FileLocks.getPartition(request.getChangeLockSession().getSessionId(), partitionCount));
    }
    if (mutation && origin == Origin.NEW) {
      if (!core.clock.hasRecentSample(nowNanos)) {
        queryTime();
        return false;
      }
      request
          .setTimestampMicros(core.clock.estimateMicros(nowNanos))
          .setTimeEpoch(core.clock.getTimeEpoch());
    }
    prepared = true;
    return true;
  }

  /**
   * After a restart of all servers, only a partition's owner is certain to know its stored time.
   */
  private void queryTime() {
    if (timeQuery == null) {
      var stat =
          ClientRequest.newBuilder()
              .setStat(NoArguments.getDefaultInstance())
              .setPath(SpatePath.ROOT.encode())
              .setPartition(request.getPartition())
              .setSessionId(request.getSessionId());
      timeQuery = new Call(core, router, stat, Origin.TIME_QUERY, this::handleTimeReply);
      timeQuery.start();
    }
  }

  private void handleTimeReply(ClientReply reply) {
    timeQuery = null;
    if (reply.getTimestampMicros() != 0) {
      long nowNanos = core.loop.getMonotonicNanos();
      core.clock.addFreshSample(reply, nowNanos);
      checkProgress(nowNanos);
    }
  }

  private void sendAttempt(long nowNanos) {
    link =
        prepared || prepare(nowNanos)
            ? router.selectLink(request.getPartition(), mutation, failedLink)
            : null;
    if (link != null || callId == 0) {
      // A new call id makes the replies to earlier attempts unroutable (E2).
      callId = core.registerCall(this, callId);
    }
    if (link == null) {
      if (timeQuery == null) {
        core.discovery.requestRefresh(router);
      }
      return;
    }
    owner = router.getOwner(request.getPartition());
    attemptStartNanos = nowNanos;
    resendNanos = nowNanos;
    timeoutExtended = false;
    pingAgeNanos = 0;
    // If no attempt has executed or still can, this one needs no outcome lookup (E3).
    request
        .setAttempt(overloaded && !inDoubt ? 1 : request.getAttempt() + 1)
        .setObservedMicros(core.clock.getObservedMicros())
        .setClockOffsetSeconds(core.clock.getOutlyingOffsetSeconds());
    link.startCall(
        Envelope.newBuilder()
            .setCallId(callId)
            .setClientClockMicros(core.elapsedClock.getMicros())
            .setClientRequest(request)
            .build());
  }

  void handleReply(ClientReply reply, long nowNanos) {
    if (link == null) {
      return;
    }
    router.applyAdvice(link, reply);
    Status status = reply.getStatus();
    endAttempt(status == Status.UNAVAILABLE || status == Status.STATUS_UNSPECIFIED);
    if (Statuses.isRetryable(status)) {
      lastFailure = (status + " " + reply.getMessage()).strip();
      overloaded = status == Status.OVERLOADED;
      keepLiveRelay(nowNanos);
      scheduleResend(nowNanos, reply.getRetryDelayMillis());
    } else if (status == Status.REDIRECT && origin != Origin.TIME_QUERY) {
      followRedirect(reply, nowNanos);
    } else if (status == Status.OUTCOME_UNKNOWN && !inDoubt) {
      // The time estimate was wrong. No attempt has executed or still can, so a new id is safe.
      core.clock.resetEstimate(reply, nowNanos);
      lastFailure = reply.getMessage();
      prepared = false;
      request.setAttempt(0);
      failedLink = null;
      scheduleResend(nowNanos, 0);
    } else {
      core.retryPolicy.recordCompletion(nowNanos);
      router.recordLatency(startNanos, nowNanos);
      updateHints(reply);
      complete(reply);
    }
  }

  private void followRedirect(ClientReply reply, long nowNanos) {
    int partition = reply.getRedirectPartition();
    if (reply.getRedirectToInode()) {
      request.setRedirectedToInode(true);
    } else {
      core.hints.putPartition(getDirectory(), partition, core.discovery.getPartitionCount());
    }
    // If the old id may have been used before, so may the new one: its attempts count as retries.
    inDoubt = origin != Origin.NEW;
    request
        .setPartition(partition)
        .setAttempt(inDoubt ? 1 : 0)
        .setSequence(request.getSequence() + REDIRECT_SEQUENCE_STEP);
    failedLink = null;
    lastFailure = "redirected " + ++redirectCount + " times";
    if (redirectCount <= MAX_IMMEDIATE_REDIRECTS) {
      sendAttempt(nowNanos);
    } else {
      scheduleResend(nowNanos, 0);
    }
  }

  /** Saves the redirect of the first operation in a directory that was just created or renamed. */
  private void updateHints(ClientReply reply) {
    boolean renamed = request.getOperationCase() == OperationCase.RENAME;
    if (reply.getStatus() == Status.OK
        && (renamed || request.getOperationCase() == OperationCase.MKDIR)) {
      Attributes attributes = Messages.parse(Attributes.parser(), reply.getAttributes());
      if (attributes.getType() == EntryType.DIRECTORY) {
        core.hints.removeHint(path);
        SpatePath directory =
            renamed ? SpatePath.decode(request.getRename().getDestination()) : path;
        core.hints.putPartition(
            directory, attributes.getChildPartition(), core.discovery.getPartitionCount());
      }
    }
  }

  /** Applies the deadline, timeouts, closed connections, routing changes and backoff. */
  void checkProgress(long nowNanos) {
    if (callId == 0) {
      return;
    }
    if (nowNanos - startNanos >= core.deadline.toNanos()) {

      abandon(
          Status.UNAVAILABLE,
          "no outcome within "
              + core.deadline.toMillis()
              + " ms (client.deadline); "
              + describeFailure());
    } else if (link == null) {
      if (nowNanos - resendNanos >= 0 || hasNewOwner()) {
        sendAttempt(nowNanos);
      }
    } else if (link.isClosed()) {
      lastFailure = "the connection to " + link.getAddress() + " was closed";
      endAttempt(link.getRefusal() == null);
      scheduleResend(nowNanos, 0);
    } else if (router.hasReplaced(link)) {
      lastFailure = "no reply from " + link.getAddress();
      endAttempt(true);
      sendAttempt(nowNanos);
    } else if (nowNanos - attemptStartNanos >= REROUTE_SILENCE_NANOS || !link.isHealthy()) {
      if (router.usesRelay()) {
        checkRelay(link, router.getTimeoutFactor(startNanos), nowNanos);
      } else {
        checkTimeout(link, false, nowNanos);
      }
    }
  }

  private String describeFailure() {
    if (!prepared && timeQuery != null) {
      return timeQuery.describeFailure();
    }
    if (!lastFailure.isEmpty()) {
      return lastFailure;
    }
    return link == null ? core.discovery.describeFailure() : "no reply";
  }

  /** Pings a light session's relay, to tell a frozen relay from a stalled owner behind it. */
  private void checkRelay(Link relay, double timeoutFactor, long nowNanos) {
    long ageNanos = nowNanos - attemptStartNanos;
    if (pingAgeNanos == 0) {
      if (ageNanos >= timeoutFactor * RetryPolicy.PING_DELAY_NANOS) {
        pingAgeNanos = ageNanos;
        relay.sendPing();
      }
      return;
    }
    // Counted from the ping, or a pause of this process would look like the relay's silence.
    long sincePingNanos = ageNanos - pingAgeNanos;
    if (relay.getSilenceNanos(nowNanos) >= sincePingNanos) {
      if (sincePingNanos
          >= timeoutFactor * RetryPolicy.PING_TIMEOUT_NANOS * (relay.hasAnswered() ? 1 : 2)) {
        checkTimeout(relay, false, nowNanos);
      }
    } else if (relay.isLeaseLapsed()
        || nowNanos - startNanos >= timeoutFactor * RetryPolicy.TAKEOVER_NANOS) {
      checkTimeout(relay, !relay.isLeaseLapsed(), nowNanos);
    }
  }

  /** The failure is probably the owner's, and another relay would cost a handshake. */
  private void keepLiveRelay(long nowNanos) {
    if (router.usesRelay()
        && nowNanos - startNanos
            < router.getTimeoutFactor(startNanos) * RetryPolicy.RELAY_TIMEOUT_NANOS) {
      failedLink = null;
    }
  }

  private void checkTimeout(Link current, boolean liveRelay, long nowNanos) {
    long silenceNanos = current.getSilenceNanos(nowNanos);
    boolean silent = !liveRelay && silenceNanos >= RetryPolicy.SILENCE_NANOS;
    boolean sentToOwner = owner != null && owner.getAddress().equals(current.getAddress());
    boolean overdue = nowNanos - attemptStartNanos >= RetryPolicy.SILENCE_NANOS;
    boolean rerouted =
        hasNewOwner()
            && (!sentToOwner || !current.isHealthy() || silenceNanos >= REROUTE_SILENCE_NANOS);
    if (!rerouted) {
      long timeoutNanos =
          RetryPolicy.computeTimeoutNanos(
              attemptStartNanos - startNanos, sentToOwner && !silent && !hasNewOwner());
      if (sentToOwner
          && Math.min(silenceNanos, nowNanos - attemptStartNanos) >= RetryPolicy.PING_DELAY_NANOS) {
        // Without other traffic, an owner that waits for a lost peer would look lost itself.
        current.sendPing();
      }
      if (owner != null && (silent || overdue || !sentToOwner)) {
        core.discovery.requestRefresh(router);
      }
      if (nowNanos - attemptStartNanos < timeoutNanos || nowNanos - resendNanos < 0) {
        return;
      }
      if (silent) {
        current.probe();
      }
      if (!timeoutExtended && !core.retryPolicy.tryAcquireRetry()) {
        timeoutExtended = true;
        resendNanos = nowNanos + core.retryPolicy.drawTimeoutExtensionNanos();
        return;
      }
    }
    lastFailure = "no reply from " + current.getAddress();
    endAttempt(true);
    if (liveRelay) {
      keepLiveRelay(nowNanos);
    }
    sendAttempt(nowNanos);
  }

  private boolean hasNewOwner() {
    RoutedInstance current = router.getOwner(request.getPartition());
    return current != null && (owner == null || current.getInstanceId() != owner.getInstanceId());
  }

  private void scheduleResend(long nowNanos, long requestedDelayMillis) {
    // An attempt that waited for a lost owner has served its backoff.
    resendNanos =
        (overloaded ? nowNanos : attemptStartNanos)
            + core.retryPolicy.drawBackoffNanos(nowNanos - startNanos, requestedDelayMillis);
  }

  private void endAttempt(boolean mayHaveExecuted) {
    if (link != null) {
      inDoubt |= mayHaveExecuted;
      link.endCall();
      failedLink = link;
      link = null;
    }
  }

  /** Ends the call with {@code status} if it certainly had no effect, else as unknown. */
  void abandon(Status status, String message) {
    if (callId != 0) {
      endAttempt(true);
      complete(
          ClientReply.newBuilder()
              .setStatus(mutation && inDoubt ? Status.OUTCOME_UNKNOWN : status)
              .setMessage(message)
              .build());
    }
  }

  private void complete(ClientReply reply) {
    core.removeCall(callId);
    callId = 0;
    if (timeQuery != null) {
      timeQuery.abandon(Status.UNAVAILABLE, "the mutation has ended");
    }
    callback.accept(reply);
  }
}
