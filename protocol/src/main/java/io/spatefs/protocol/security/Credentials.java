package io.spatefs.protocol.security;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.Principal;
import java.util.Map;

/** What one side of a connection authenticates with. */
public abstract sealed class Credentials permits ClusterSecret, Token {
  /** Returns the keys that can prove this identity by key id, most preferred first. */
  abstract Map<Long, SigningKey> getKeys();

  /** Returns the encoded claims of a token, or no bytes for the cluster secret. */
  abstract ByteString getEncodedClaims();

  public abstract Principal getPrincipal();
}
