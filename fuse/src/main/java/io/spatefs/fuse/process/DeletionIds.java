package io.spatefs.fuse.process;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.LoadingCache;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.protocol.wire.ClientReply;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Gives the removals of one process one id, by which the trash restores an rm -rf as a whole. */
public final class DeletionIds {
  /** Process ids are reused, and a long-lived process runs many commands. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final LoadingCache<CallingThread, Long> PROCESS_IDS =
      Processes.cacheByThread(thread -> Processes.readProcessId(thread.id()));

  private final Cache<Long, Long> idsByProcess =
      CacheBuilder.newBuilder().expireAfterAccess(IDLE_TIMEOUT).build();

  /** A removal by one process. */
  public interface Removal {
    ClientReply sendRequest(long deletionId) throws IOException;
  }

  public ClientReply runRemoval(CallingThread thread, Removal removal) throws IOException {
    long processId = PROCESS_IDS.getUnchecked(thread);
    long deletionId =
        idsByProcess
            .asMap()
            .computeIfAbsent(processId, _ -> ThreadLocalRandom.current().nextLong());
    try {
      return removal.sendRequest(deletionId);
    } finally {
      // The wait for a reply, which an outage prolongs, is not idle time.
      idsByProcess.put(processId, deletionId);
    }
  }
}
