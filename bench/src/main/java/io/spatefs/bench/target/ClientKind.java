package io.spatefs.bench.target;

/** How the workers of a generator thread reach the service. */
public enum ClientKind {
  /** All use one session. */
  SHARED(Integer.MAX_VALUE),
  /** Each has a light session with its own sockets, as a separate process would. */
  SEPARATE(1),
  /** The workers of a compute node share a client with its own connections and cache. */
  NODES(40);

  private final int workersPerSession;

  ClientKind(int workersPerSession) {
    this.workersPerSession = workersPerSession;
  }

  public int getWorkersPerSession() {
    return workersPerSession;
  }
}
