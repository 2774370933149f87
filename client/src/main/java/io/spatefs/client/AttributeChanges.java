package io.spatefs.client;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.time.Instant;

/** The attributes that one atomic {@code setAttributes} changes. The others keep their values. */
public final class AttributeChanges {
  private final SetAttributesRequest.Builder fields = SetAttributesRequest.newBuilder();
  private long expectedId;

  public AttributeChanges setMode(int mode) {
    fields.setMode(mode);
    return this;
  }

  public AttributeChanges setOwner(String owner) {
    fields.setOwner(owner);
    return this;
  }

  public AttributeChanges setGroup(String group) {
    fields.setGroup(group);
    return this;
  }

  public AttributeChanges setSize(long size) {
    fields.setSize(size);
    return this;
  }

  public AttributeChanges setMtimeMicros(long mtimeMicros) {
    fields.setMtimeMicros(mtimeMicros).clearMtimeExtraNanos();
    return this;
  }

  /** Only the owner may set an explicit time. */
  public AttributeChanges setMtime(Instant mtime) {
    fields
        .setMtimeMicros(Timestamps.toMicros(mtime))
        .setMtimeExtraNanos(Timestamps.getExtraNanos(mtime));
    return this;
  }

  public AttributeChanges setAtime(Instant atime) {
    fields
        .setAtimeMicros(Timestamps.toMicros(atime))
        .setAtimeExtraNanos(Timestamps.getExtraNanos(atime));
    return this;
  }

  /** Sets the atime and the mtime from the service's clock, which any writer may do. */
  public AttributeChanges setTimesToNow() {
    fields.setAtimeNow(true).setMtimeNow(true);
    return this;
  }

  /** Makes the change fail with {@code ID_MISMATCH} unless the entry has {@code id}. */
  public AttributeChanges setExpectedId(long id) {
    expectedId = id;
    return this;
  }

  public ClientRequest.Builder createRequest(SpatePath path) {
    return Requests.setAttributes(path).setSetAttributes(fields).setExpectedId(expectedId);
  }
}
