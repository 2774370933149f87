package io.spatefs.fuse.libfuse;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Answers the requests of killed threads, which the kernel would otherwise keep in state D until
 * their callbacks return. Other signals interrupt nothing: programs do not expect EINTR from a file
 * system, and the operation may still take effect.
 */
final class PendingRequests {
  private static final long CHECK_INTERVAL_MILLIS = 100;

  private final Set<Request> requests = ConcurrentHashMap.newKeySet();
  private Set<Request> previousRequests = Set.of();

  PendingRequests(ScheduledExecutorService timer) {
    var _ =
        timer.scheduleWithFixedDelay(
            this::interruptKilledCallers,
            CHECK_INTERVAL_MILLIS,
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  void add(Request request) {
    requests.add(request);
  }

  void remove(Request request) {
    requests.remove(request);
  }

  private void interruptKilledCallers() {
    Set<Request> current = Set.copyOf(requests);
    for (Request request : current) {
      if (previousRequests.contains(request) && request.getThread().isKilled()) {
        request.replyError(Errno.EINTR);
        requests.remove(request);
      }
    }
    previousRequests = current;
  }
}
