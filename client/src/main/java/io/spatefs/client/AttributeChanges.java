package io.spatefs.client;

import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;

/** The attributes that one atomic {@code setAttributes} changes. The others keep their values. */
public final class AttributeChanges {
  private final ClientRequest.Builder fields = ClientRequest.newBuilder();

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
    fields.setMtimeMicros(mtimeMicros);
    return this;
  }

  /** Makes the change fail with {@code ID_MISMATCH} unless the entry has {@code id}. */
  public AttributeChanges setExpectedId(long id) {
    fields.setExpectedId(id);
    return this;
  }

  ClientRequest.Builder createRequest(SpatePath path) {
    return Requests.setAttributes(path).mergeFrom(fields.build());
  }
}
