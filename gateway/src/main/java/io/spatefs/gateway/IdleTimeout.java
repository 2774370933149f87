package io.spatefs.gateway;

import com.sun.net.httpserver.HttpExchange;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Closes the connection of a client that stops sending or receiving a body. The JDK's server limits
 * only the total duration of a request, but an interrupt closes its channel.
 */
record IdleTimeout(Duration timeout) {
  interface Transfer {
    int transferBytes() throws IOException;
  }

  void guardBodies(HttpExchange exchange) {
    exchange.setStreams(
        new FilterInputStream(exchange.getRequestBody()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            return runTransfer(() -> in.read(buffer, offset, length));
          }
        },
        new FilterOutputStream(exchange.getResponseBody()) {
          @Override
          public void write(byte[] buffer, int offset, int length) throws IOException {
            runTransfer(
                () -> {
                  out.write(buffer, offset, length);
                  return length;
                });
          }

          // The server then reads the rest of the request.
          @Override
          public void close() throws IOException {
            runTransfer(
                () -> {
                  out.close();
                  return 0;
                });
          }
        });
  }

  private int runTransfer(Transfer transfer) throws IOException {
    Thread thread = Thread.currentThread();
    CompletableFuture<Boolean> expired =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture<Void> interruption =
        expired.thenAccept(
            hasExpired -> {
              if (hasExpired) {
                thread.interrupt();
              }
            });
    try {
      return transfer.transferBytes();
    } finally {
      if (!expired.complete(false)) {
        // The interrupt must not reach a blob's channel.
        interruption.join();
        Thread.interrupted();
      }
    }
  }
}
