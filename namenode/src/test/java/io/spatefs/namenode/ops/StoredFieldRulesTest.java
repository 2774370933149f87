package io.spatefs.namenode.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileLock;
import io.spatefs.protocol.wire.LockSessionRequest;
import io.spatefs.protocol.wire.Status;
import org.junit.jupiter.api.Test;

/** Which fields of a request reach a stored row. */
class StoredFieldRulesTest {
  private final InMemoryNamespace namespace = new InMemoryNamespace();

  @Test
  void storesALockWithoutItsUnknownFields() {
    ClientRequest.Builder request = ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode());
    request.getChangeLockSessionBuilder().setAction(LockSessionRequest.Action.OPEN);
    long sessionId = namespace.execute(Principal.SERVER, request).getLock().getSessionId();
    UnknownFieldSet.Field padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[64_000]))
            .build();
    request
        .setExpectedId(100)
        .addHandles(EntryHandle.newBuilder().setId(100).setRights(EntryHandle.Rights.READ))
        .getSetLockBuilder()
        .getLockBuilder()
        .setSessionId(sessionId)
        .setMode(FileLock.Mode.SHARED)
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(9_999, padding).build());

    assertThat(namespace.execute(Principal.SERVER, request).getStatus()).isEqualTo(Status.OK);
    assertThat(namespace.getLastWrites().getEntries().getFirst().value().size()).isLessThan(100);
  }
}
