package io.spatefs.bench.target;

import io.spatefs.protocol.runtime.EventLoop;
import java.util.function.Supplier;

/**
 * One thread of the generator, on which workers and their client run without locks.
 *
 * @param sharedSession for workers that share connections
 * @param dedicatedSessions opens a session with its own sockets, as a separate process would have
 */
public record ClientLoop(
    EventLoop loop, Session sharedSession, Supplier<Session> dedicatedSessions) {}
