package io.spatefs.cli.fs;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.spatefs.client.AsyncSpateClient;
import io.spatefs.client.Futures;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.UsageReply;
import io.spatefs.protocol.wire.UsageTotals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Has the namenodes sum the descendants of directories, with many requests in flight. */
final class UsageWalk {
  private static final int MAX_REQUEST_COUNT = 32;

  private final AsyncSpateClient client;

  /** A stack, so that it grows with the depth of the tree and not with its size. */
  private final Deque<Part> pendingParts = new ArrayDeque<>();

  private final BlockingQueue<CompletableFuture<Result>> completed = new LinkedBlockingQueue<>();
  private int requestCount;

  private record Part(SpatePath ancestor, UsageReply.Remainder remainder) {}

  private record Result(SpatePath directory, UsageReply usage) {}

  UsageWalk(AsyncSpateClient client, SpatePath directory, Attributes attributes) {
    this.client = client;
    pendingParts.push(
        new Part(
            directory,
            UsageReply.Remainder.newBuilder()
                .setDirectoryId(attributes.getId())
                .setRequestPartition(attributes.getChildPartition())
                .build()));
  }

  boolean hasNext() {
    return requestCount > 0 || !pendingParts.isEmpty();
  }

  /** Returns the totals of another part. After a part's failure, the walk continues without it. */
  UsageTotals takeNext() throws SpateException {
    while (requestCount < MAX_REQUEST_COUNT && !pendingParts.isEmpty()) {
      sendRequest(pendingParts.pop());
    }
    requestCount--;
    Result result = Futures.join(Uninterruptibles.takeUninterruptibly(completed));
    result
        .usage
        .getRemaindersList()
        .forEach(remainder -> pendingParts.push(new Part(result.directory, remainder)));
    return result.usage.getTotals();
  }

  private void sendRequest(Part part) {
    SpatePath directory = resolvePath(part);

    CompletableFuture<Result> result =
        client
            .execute(
                ClientRequest.newBuilder()
                    .setPath(directory.encode())
                    .setExpectedId(part.remainder.getDirectoryId())
                    .setLocator(
                        EntryLocator.newBuilder()
                            .setPartition(part.remainder.getRequestPartition()))
                    .setSumUsage(part.remainder.getRange()))
            .thenApply(reply -> new Result(directory, reply.getUsage()));
    requestCount++;
    var _ = result.whenComplete((_, _) -> completed.add(result));
  }

  private static SpatePath resolvePath(Part part) {
    SpatePath path = part.ancestor;
    for (ByteString name : part.remainder.getNamesList()) {
      path = path.resolve(name.toStringUtf8());
    }
    return path;
  }
}
