package io.spatefs.bench.target;

import io.spatefs.protocol.runtime.EventLoop;
import java.util.function.Function;

/**
 * One thread of the generator, on which workers and their client run without locks.
 *
 * @param sharedSession for workers that share connections
 * @param dedicatedSessions opens a session of any other kind, with its own sockets
 */
public record ClientLoop(
    EventLoop loop, Session sharedSession, Function<ClientKind, Session> dedicatedSessions) {
  /** Returns a session for {@code kind}'s number of workers. */
  public Session openSession(ClientKind kind) {
    return kind == ClientKind.SHARED ? sharedSession : dedicatedSessions.apply(kind);
  }
}
