package io.spatefs.client;

import io.spatefs.protocol.FileLocks;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.LockRequest;
import io.spatefs.protocol.wire.LockSessionRequest;

/** Builds the requests of {@link FileLocks}, which are routed by id and not by path. */
public final class LockRequests {
  private LockRequests() {}

  public static ClientRequest.Builder changeSession(
      long sessionId, LockSessionRequest.Action action) {
    return createBuilder()
        .setChangeLockSession(
            LockSessionRequest.newBuilder().setAction(action).setSessionId(sessionId));
  }

  public static ClientRequest.Builder setLock(EntryHandle file, LockRequest.Builder arguments) {
    return createBuilder().setExpectedId(file.getId()).addHandles(file).setSetLock(arguments);
  }

  public static ClientRequest.Builder testLock(EntryHandle file, LockRequest.Builder arguments) {
    return createBuilder().setExpectedId(file.getId()).addHandles(file).setTestLock(arguments);
  }

  private static ClientRequest.Builder createBuilder() {
    return ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
  }
}
