package io.spatefs.namenode.frontend;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Signs and verifies handles where a client's request enters, so operations can trust them. */
public record HandleAuthority(Supplier<ClusterSecret> secret, LongSupplier clockMicros) {
  private static final long LIFETIME_MICROS = TimeUnit.DAYS.toMicros(1);

  /** A rename or a link has two paths. */
  private static final int MAX_HANDLE_COUNT = 2;

  /** Returns {@code request} with only the unexpired handles that were issued to {@code user}. */
  public ClientRequest removeInvalidHandles(ClientRequest request, String user) {
    if (request.getHandlesCount() == 0) {
      return request;
    }
    List<EntryHandle> valid =
        request.getHandlesList().stream()
            .limit(MAX_HANDLE_COUNT)
            .filter(handle -> isValid(handle, user))
            .toList();
    return valid.size() == request.getHandlesCount()
        ? request
        : request.toBuilder().clearHandles().addAllHandles(valid).build();
  }

  /** Adds to a successful {@code reply} a handle of its entry. */
  public void issueHandle(ClientReply.Builder reply, String user) {
    if (reply.getStatus() == Status.OK && !reply.getAttributes().isEmpty()) {
      EntryHandle.Builder handle =
          reply
              .getHandleBuilder()
              .setId(Messages.parse(Attributes.parser(), reply.getAttributes()).getId())
              .setIssueMicros(clockMicros.getAsLong());
      handle.setSignature(secret.get().signHandle(encodeClaims(handle.build(), user)));
    }
  }

  private boolean isValid(EntryHandle handle, String user) {
    return clockMicros.getAsLong() - handle.getIssueMicros() < LIFETIME_MICROS
        && secret.get().verifyHandle(encodeClaims(handle, user), handle.getSignature());
  }

  private static ByteString encodeClaims(EntryHandle handle, String user) {
    return ByteString.copyFromUtf8(handle.getId() + " " + handle.getIssueMicros() + " " + user);
  }
}
