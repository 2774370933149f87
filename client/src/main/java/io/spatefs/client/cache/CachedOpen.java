package io.spatefs.client.cache;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ActingUser;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.EntryHandle;

/**
 * The reply to one user's {@code OPEN_FOR_READ}, which has content keys, extended attributes and a
 * handle that another user may not get. It is kept encoded, which takes a fraction of the heap.
 */
record CachedOpen(
    Variant variant, boolean withXattrs, boolean withHandle, ByteString reply, long expiryMicros) {
  /** A handle ages, and its signing key can be rotated, without any invalidation. */
  static final long MAX_HANDLE_AGE_MICROS = 60_000_000;

  private static final int OVERHEAD_BYTES = 136;
  private static final int NAME_OVERHEAD_BYTES = 64;

  /** What a reply depends on beside the entry. */
  record Variant(ActingUser user, EntryHandle.Rights rights) {
    static Variant of(ClientRequestOrBuilder request, Principal caller, Attributes entry) {
      EntryHandle held = ClientRequests.findHandle(request, request.getExpectedId());
      return new Variant(
          request.getActingUser(),
          caller.hasAccess(entry, CachedPath.READ)
              ? EntryHandle.Rights.READ
              : held == null ? EntryHandle.Rights.NONE : held.getRights());
    }
  }

  static CachedOpen create(
      Variant variant, ClientRequestOrBuilder request, ClientReply reply, long sendMicros) {
    return new CachedOpen(
        variant,
        request.getOpenForRead().getWithXattrs(),
        request.getWithHandle(),
        reply.toBuilder()
            .clearCacheGrant()
            .clearAttributes()
            .clearTimestampMicros()
            .build()
            .toByteString(),
        request.getWithHandle() ? sendMicros + MAX_HANDLE_AGE_MICROS : Long.MAX_VALUE);
  }

  boolean canAnswer(Variant requested, ClientRequestOrBuilder request, long nowMicros) {
    return (withXattrs || !request.getOpenForRead().getWithXattrs())
        && (!request.getWithHandle() || (withHandle && nowMicros < expiryMicros))
        && variant.equals(requested);
  }

  boolean canReplace(CachedOpen other) {
    return (withXattrs || !other.withXattrs)
        && (withHandle || !other.withHandle)
        && variant.equals(other.variant);
  }

  int estimateBytes() {
    int userBytes = variant.user.getSerializedSize();
    return OVERHEAD_BYTES
        + reply.size()
        + (userBytes == 0
            ? 0
            : userBytes + NAME_OVERHEAD_BYTES * (3 + variant.user.getGroupsCount()));
  }
}
