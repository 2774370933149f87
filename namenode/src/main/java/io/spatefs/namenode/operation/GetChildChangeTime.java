package io.spatefs.namenode.operation;

import io.spatefs.namenode.cache.CachedDirectory;
import io.spatefs.namenode.cache.Name;
import io.spatefs.protocol.StoredAttributes;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;

/** Returns when a child was last added to or removed from a directory. */
final class GetChildChangeTime extends ClientTask {
  GetChildChangeTime(ClientCall call) {
    super(call);
  }

  @Override
  ClientReply.Builder execute() {
    Attributes directory = resolveDirectory();
    requireExpectedId(directory);
    CachedDirectory cached = driver.reader.open(directory);
    long micros = cached.getChildChangeMicros();
    if (micros == CachedDirectory.UNKNOWN_TIME) {
      throw driver.reader.getLoader().load(this, directory, cached, CacheLoader.CHILD_CHANGE_TIME);
    }
    driver.reader.requireListable(this, directory, cached, Name.MIN, Name.MAX);
    long creationMicros =
        directory.getBirthMicros() != 0 ? directory.getBirthMicros() : directory.getMtimeMicros();
    return ClientReply.newBuilder()
        .setAttributes(StoredAttributes.removeContent(directory.toByteString()))
        .setChildChangeMicros(micros != 0 ? micros : creationMicros);
  }
}
