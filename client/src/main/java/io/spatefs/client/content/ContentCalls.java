package io.spatefs.client.content;

import com.google.protobuf.ByteString;
import io.spatefs.client.SpateClient;
import io.spatefs.client.SpateException;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryLocator;
import io.spatefs.protocol.wire.ExtentPage;
import io.spatefs.protocol.wire.PageReference;
import java.security.SecureRandom;

/** Builds the requests that address a partition instead of a path, and the keys in them. */
final class ContentCalls {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ContentCalls() {}

  static ClientRequest.Builder createRequest(int partition) {
    return createRequest(EntryLocator.newBuilder().setPartition(partition).build());
  }

  static ClientRequest.Builder createRequest(EntryLocator locator) {
    return ClientRequest.newBuilder().setPath(SpatePath.ROOT.encode()).setLocator(locator);
  }

  static ExtentPage readPage(SpateClient client, PageReference reference) throws SpateException {
    ClientRequest.Builder request = createRequest(reference.getPartition());
    request.getReadExtentPageBuilder().setKey(reference.getKey());
    return client.execute(request).getContent().getPage();
  }

  /** Returns a random token, blob key or secret. */
  static ByteString generateKey() {
    byte[] key = new byte[ExtentMap.KEY_BYTES];
    RANDOM.nextBytes(key);
    return ByteString.copyFrom(key);
  }
}
