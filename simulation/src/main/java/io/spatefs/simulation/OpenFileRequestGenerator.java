package io.spatefs.simulation;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.LocateReply.Result;
import io.spatefs.protocol.wire.PinSet;
import io.spatefs.simulation.check.StoredNamespace;
import io.spatefs.simulation.cluster.SimulatedCluster;
import io.spatefs.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Mixes into a workload the requests that locate and pin open files, and the collector's scan. */
final class OpenFileRequestGenerator {
  private static final int HANDLES_PER_USER = 4;
  private static final int PIN_SETS_PER_PARTITION = 2;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<String, List<ClientRequest>> locateRequestsByUser = new HashMap<>();
  private final Set<Long> writtenFileIds = new HashSet<>();
  private long pinCount;

  OpenFileRequestGenerator(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  /** Returns one of these requests, or one of {@code others}, whose stats it turns into opens. */
  ClientRequest.Builder drawRequest(String user, Supplier<ClientRequest.Builder> others) {
    List<ClientRequest> locateRequests = getLocateRequests(user);
    if (!locateRequests.isEmpty() && scheduler.drawBoolean(0.25)) {
      return scheduler.drawElement(locateRequests).toBuilder();
    }
    if (scheduler.drawBoolean(0.1)) {
      return drawPinRequest();
    }
    ClientRequest.Builder request = others.get();
    return request.hasStat() && scheduler.drawBoolean(0.5)
        ? Requests.openForRead(SpatePath.decode(request.getPath())).setWithHandle(true)
        : request;
  }

  void recordReply(String user, ClientRequest request, ClientReply reply) {
    List<ClientRequest> locateRequests = getLocateRequests(user);
    if (request.hasOpenForRead() && reply.hasHandle()) {
      if (reply.getContent().getContent().getVersion() > 0) {
        writtenFileIds.add(reply.getHandle().getId());
      }
      // A mount knows the locators from its lookups of the ancestors.
      SpatePath path = SpatePath.decode(request.getPath());
      new StoredNamespace(cluster.getStore().getContents(), cluster.getPartitionCount())
          .findPath(path, reply.getHandle().getId())
          .ifPresent(
              lastPath ->
                  locateRequests.add(
                      Requests.locateEntry(path, reply.getHandle(), lastPath).build()));
      if (locateRequests.size() > HANDLES_PER_USER) {
        locateRequests.remove(scheduler.getRandom().nextInt(HANDLES_PER_USER));
      }
    } else if (reply.getLocation().getResult() == Result.DELETED) {
      if (writtenFileIds.contains(request.getExpectedId()) && reply.getAttributes().isEmpty()) {
        throw new AssertionError("no last state of the deleted file " + request.getExpectedId());
      }
      locateRequests.removeIf(held -> held.getExpectedId() == request.getExpectedId());
    }
  }

  private List<ClientRequest> getLocateRequests(String user) {
    return locateRequestsByUser.computeIfAbsent(user, _ -> new ArrayList<>());
  }

  private ClientRequest.Builder drawPinRequest() {
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
    request
        .getLocatorBuilder()
        .setPartition(scheduler.drawElement(List.of(0, cluster.getPartitionCount() - 1)));
    if (scheduler.drawBoolean(0.5)) {
      request.getListContentRecordsBuilder().setMinAgeMicros(Long.MAX_VALUE);
      return request;
    }
    byte[] token = new byte[ExtentMap.KEY_BYTES];
    token[0] = (byte) scheduler.getRandom().nextInt(PIN_SETS_PER_PARTITION);
    PinSet.Builder set = request.getPinFilesBuilder().setToken(ByteString.copyFrom(token));
    for (int remaining = scheduler.getRandom().nextInt(3); remaining > 0; remaining--) {
      set.addPinsBuilder().setFileId(++pinCount).setVersion(remaining);
    }
    return request;
  }
}
