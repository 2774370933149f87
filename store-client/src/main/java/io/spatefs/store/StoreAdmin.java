package io.spatefs.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.transport.NettyRuntime;
import io.spatefs.protocol.wire.PartitionState;
import io.spatefs.protocol.wire.StoreAdminRequest;
import io.spatefs.protocol.wire.StoreIdentity;
import io.spatefs.protocol.wire.StoreMember;
import io.spatefs.protocol.wire.StoreNodeStatus;
import io.spatefs.protocol.wire.StoreOperation;
import io.spatefs.protocol.wire.StoreResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The operator's blocking, thread-safe store client. It authenticates by the cluster secret. */
public final class StoreAdmin implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(2);

  /** The first commit needs a second copy of the whole shard. */
  private static final Duration SALVAGE_TIMEOUT = Duration.ofHours(1);

  private final List<String> addresses;
  private final int partitionCount;
  private final NettyRuntime runtime;
  private final StatusPoller poller;
  private final OperationRouter router;

  public StoreAdmin(Settings settings) {
    addresses = settings.getAddresses(Setting.STORE_ADDRESSES);
    partitionCount = ShardLayout.fromSettings(settings).partitionCount();
    runtime = NettyRuntime.createOperator(settings);
    poller = new StatusPoller(runtime, runtime, STATUS_TIMEOUT);
    router = new OperationRouter(runtime, runtime, settings);
  }

  /** Polls every node. Takes two seconds if one of them is frozen. */
  public StoreStatus getStatus() {
    return poller.pollNodes(addresses, StoreAdminRequest.getDefaultInstance());
  }

  /**
   * Returns the first status that satisfies {@code condition}, such as {@link
   * StoreStatus#isHealthy}.
   *
   * @throws StoreException with the store's problems, after {@code timeout}, or at once if every
   *     node refuses the handshake
   */
  public StoreStatus waitUntil(Predicate<StoreStatus> condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      StoreStatus status = getStatus();
      if (condition.test(status)) {
        return status;
      }
      Optional<String> refusal = runtime.callAndWait(() -> poller.findRefusalByAll(addresses));
      if (status.nodes().isEmpty() && refusal.isPresent()) {
        throw new StoreException(refusal.get());
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new StoreException(
            "the store is not ready after %d s: %s"
                .formatted(timeout.toSeconds(), String.join("; ", status.describeProblems())));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Reports an outage or a refused handshake much sooner than an operation would. */
  public StoreStatus waitUntilAvailable() {
    return waitUntil(StoreStatus::isAvailable, AVAILABILITY_TIMEOUT);
  }

  /** Lets the recovering replicas of a node trust their disk. An old copy would lose commits. */
  public void forceRecovery(String address) {
    sendRequiredRequest(address, StoreAdminRequest.newBuilder().setForceRecovery(true).build());
  }

  /** Injects a fault: for {@code duration}, {@code address} answers only relayed operations. */
  public void partitionFromClients(String address, Duration duration) {
    sendRequiredRequest(
        address,
        StoreAdminRequest.newBuilder()
            .setClientPartitionMillis(Math.toIntExact(duration.toMillis()))
            .build());
  }

  /**
   * Continues each shard of which {@code address} has the last copy, and returns those shards.
   * Commits that only the two lost disks had are lost.
   */
  public List<Integer> salvageShards(String address) {
    StoreIdentity identity =
        sendRequiredRequest(address, StoreAdminRequest.getDefaultInstance()).getIdentity();
    StoreMember member = identity.getMember();
    StoreStatus status = pollWithLaterVoters(identity);
    List<Integer> shards =
        status.shards().stream()
            .filter(shard -> shard.isLastCopy(member))
            .map(ShardView::shard)
            .toList();
    if (shards.isEmpty()) {
      throw new StoreException(
          "store node "
              + address
              + " has the last copy of no shard; first start an empty node at the address of each lost disk");
    }
    if (!status.unreachableAddresses().isEmpty()) {
      throw new StoreException(
          "store nodes %s do not answer, and the shards may have moved to them; start each of them, with an empty directory if its disk is lost"
              .formatted(status.unreachableAddresses()));
    }
    sendRequiredRequest(address, StoreAdminRequest.newBuilder().setSalvage(true).build());
    waitForShards(
        shards,
        shard -> shard.getReplica(member).getSalvaging() || shard.findLeader().isPresent(),
        OPERATION_TIMEOUT);
    waitForShards(shards, ShardView::isConfigurationStable, SALVAGE_TIMEOUT);
    return shards;
  }

  /** Also polls the voters that only other nodes know, as they do if {@code survivor} is old. */
  private StoreStatus pollWithLaterVoters(StoreIdentity survivor) {
    Stream<String> laterVoters =
        getStatus().nodes().values().stream()
            .flatMap(node -> node.getIdentity().getVoterAddressesList().stream())
            .filter(voter -> !survivor.getVoterAddressesList().contains(voter));
    return poller.pollNodes(
        Stream.concat(addresses.stream(), laterVoters).toList(),
        StoreAdminRequest.getDefaultInstance());
  }

  private void waitForShards(
      List<Integer> shards, Predicate<ShardView> condition, Duration timeout) {
    waitUntil(
        status ->
            !status.shards().isEmpty()
                && shards.stream().map(status.shards()::get).allMatch(condition),
        timeout);
  }

  StoreNodeStatus sendRequiredRequest(String address, StoreAdminRequest request) {
    return sendRequest(address, request)
        .orElseThrow(() -> new StoreException("store node " + address + " does not answer"));
  }

  Optional<StoreNodeStatus> sendRequest(String address, StoreAdminRequest request) {
    return poller.sendRequest(address, request).join();
  }

  /** Pins a state of the whole store that has every commit acknowledged before this call. */
  public StoreCut openCut() {
    return StoreCut.open(this, false);
  }

  /** Like {@link #openCut}, and leaves a marker for {@link StoreCut#hasMarker} in every shard. */
  public StoreCut openMarkedCut() {
    return StoreCut.open(this, true);
  }

  /** Shares the cut that has {@code token}. Its creator must keep it open. */
  public StoreCut attachCut(String token) {
    return StoreCut.attach(this, token);
  }

  /** Returns a committed state, which may be stale. */
  public PartitionState readState(int partition) {
    return executeOperation(StoreOperation.newBuilder().setPartition(partition).setReadState(true))
        .getState();
  }

  /** Returns the epochs of {@code [firstPartition, endPartition)}. They are never stale. */
  public long[] readCurrentEpochs(int firstPartition, int endPartition) {

    var claim =
        StoreOperation.Claim.newBuilder().setExpectedEpoch(MetadataStore.IMPOSSIBLE_EPOCH).build();
    List<CompletableFuture<StoreResult>> results =
        IntStream.range(firstPartition, endPartition)
            .mapToObj(
                partition -> StoreOperation.newBuilder().setPartition(partition).setClaim(claim))
            .map(this::submitOperation)
            .toList();
    return results.stream()
        .mapToLong(result -> awaitSuccess(result).getState().getEpoch())
        .toArray();
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  EventLoop getLoop() {
    return runtime;
  }

  CompletableFuture<StoreResult> submitOperation(StoreOperation.Builder operation) {
    var future = new CompletableFuture<StoreResult>();
    runtime.runAndWait(() -> router.submitOperation(operation, future::complete));
    return future;
  }

  /** Returns a result that may be an error. */
  StoreResult awaitResult(CompletableFuture<StoreResult> future) {
    try {
      return Uninterruptibles.getUninterruptibly(future, OPERATION_TIMEOUT);
    } catch (ExecutionException | TimeoutException e) {
      throw new StoreException(
          "no result from the store after %d s: %s"
              .formatted(
                  OPERATION_TIMEOUT.toSeconds(),
                  String.join("; ", getStatus().describeProblems())));
    }
  }

  StoreResult awaitSuccess(CompletableFuture<StoreResult> future) {
    StoreResult result = awaitResult(future);
    if (result.hasError()) {
      throw new StoreException(result.getError());
    }
    return result;
  }

  /** Retries {@code operation} until it has a definite result, and throws if that is an error. */
  public StoreResult executeOperation(StoreOperation.Builder operation) {
    return awaitSuccess(submitOperation(operation));
  }

  /** Waits at most {@code timeout} for {@code operation}, and ignores its result. */
  public void attemptOperation(StoreOperation.Builder operation, Duration timeout) {
    submitOperation(operation)
        .completeOnTimeout(
            StoreResult.getDefaultInstance(), timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void close() {
    runtime.close();
  }
}
