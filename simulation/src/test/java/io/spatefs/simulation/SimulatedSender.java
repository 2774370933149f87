package io.spatefs.simulation;

import io.spatefs.client.OperationFailedException;
import io.spatefs.client.scan.TreeScan;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.cluster.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets a blocking client algorithm run on a simulated client. */
record SimulatedSender(Scenario scenario, SimulatedClient client)
    implements TreeScan.RequestSender {
  @Override
  public CompletableFuture<ClientReply> sendRequest(ClientRequest.Builder request) {
    CompletableFuture<ClientReply> future = new CompletableFuture<>();
    client.startUnrecorded(
        request,
        reply -> {
          if (reply.getStatus() == Status.OK) {
            future.complete(reply);
          } else {
            future.completeExceptionally(
                new OperationFailedException(reply.getStatus(), reply.getMessage()));
          }
        });
    return future;
  }

  @Override
  public void waitUntil(BooleanSupplier condition) {
    scenario.waitUntil(condition);
  }
}
