package io.spatefs.protocol.security;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.TokenClaims;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys that servers share, newest first, and the ids of revoked tokens. Immutable. */
public final class ClusterSecret extends Credentials {
  private static final String KEY_PREFIX = "spate-key-1.";
  private static final String REVOKED_PREFIX = "revoked.";
  private static final int MAX_CLAIMS_BYTES = 6_000;

  private final Map<Long, SigningKey> keys = new LinkedHashMap<>();
  private final Set<String> revokedTokenIds;

  private ClusterSecret(Collection<SigningKey> keys, Set<String> revokedTokenIds) {
    for (SigningKey key : keys) {
      this.keys.put(key.computeId(), key);
    }
    this.revokedTokenIds = revokedTokenIds;
  }

  public static ClusterSecret generate() {
    return new ClusterSecret(List.of(), Set.of()).addKey();
  }

  public static ClusterSecret read(Path file) {
    return CredentialFiles.read(file, "secret", ClusterSecret::parse);
  }

  private static ClusterSecret parse(List<String> lines) {
    List<SigningKey> keys = new ArrayList<>();
    Set<String> revokedTokenIds = new LinkedHashSet<>();
    for (String line : lines) {
      if (line.startsWith(KEY_PREFIX)) {
        keys.add(SigningKey.decode(line.substring(KEY_PREFIX.length())));
      } else if (line.startsWith(REVOKED_PREFIX)) {
        revokedTokenIds.add(line.substring(REVOKED_PREFIX.length()));
      } else {
        throw new IllegalArgumentException(
            "expected each line to start with '" + KEY_PREFIX + "' or '" + REVOKED_PREFIX + "'");
      }
    }
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("it contains no key");
    }
    return new ClusterSecret(keys, revokedTokenIds);
  }

  /** Writes an owner-only file, atomically. */
  public void write(Path file) {
    List<String> lines = new ArrayList<>();
    keys.values().forEach(key -> lines.add(KEY_PREFIX + key.encode()));
    revokedTokenIds.forEach(id -> lines.add(REVOKED_PREFIX + id));
    CredentialFiles.write(file, lines);
  }

  /** Returns a copy with a new key that signs from now on. The previous keys stay valid. */
  public ClusterSecret addKey() {
    List<SigningKey> newKeys = new ArrayList<>(keys.values());
    newKeys.add(0, new SigningKey(SigningKey.generateRandomBytes()));
    return new ClusterSecret(newKeys, revokedTokenIds);
  }

  /** Returns a copy with the newest key only, which invalidates the tokens of the others. */
  public ClusterSecret retirePreviousKeys() {
    return new ClusterSecret(List.of(getNewestKey()), revokedTokenIds);
  }

  /** Returns a copy that refuses the token with {@code tokenId}. */
  public ClusterSecret revokeToken(String tokenId) {
    if (!tokenId.matches("[0-9a-f]{16}")) {
      throw new IllegalArgumentException("a token id must be 16 lowercase hexadecimal digits");
    }
    Set<String> ids = new LinkedHashSet<>(revokedTokenIds);
    ids.add(tokenId);
    return new ClusterSecret(keys.values(), ids);
  }

  /** Signs a token. The first of {@code groups} is the primary group, by default {@code user}. */
  public Token issueToken(String user, List<String> groups, boolean superuser, Duration lifetime) {
    validateName(user);
    groups.forEach(ClusterSecret::validateName);
    SigningKey key = getNewestKey();
    TokenClaims claims =
        TokenClaims.newBuilder()
            .setId(HexFormat.of().formatHex(SigningKey.generateRandomBytes(), 0, Long.BYTES))
            .setUser(user)
            .addAllGroups(groups.isEmpty() ? List.of(user) : groups)
            .setSuperuser(superuser)
            .setExpiryMillis(Instant.now().plus(lifetime).toEpochMilli())
            .setKeyId(key.computeId())
            .build();
    if (claims.getSerializedSize() > MAX_CLAIMS_BYTES) {
      throw new IllegalArgumentException(
          "user and groups take "
              + claims.getSerializedSize()
              + " bytes; the limit is "
              + MAX_CLAIMS_BYTES);
    }
    return new Token(claims, signClaims(key, claims.toByteString()));
  }

  private static void validateName(String name) {
    if (!name.matches("[^\\s\\p{Cntrl}:,/]{1,64}")) {
      throw new IllegalArgumentException(
          "user or group name is '"
              + name
              + "'; expected 1 to 64 characters without whitespace, ':', ',' or '/'");
    }
  }

  static SigningKey signClaims(SigningKey key, ByteString encodedClaims) {
    return new SigningKey(key.sign("token", encodedClaims));
  }

  boolean isRevoked(String tokenId) {
    return revokedTokenIds.contains(tokenId);
  }

  private SigningKey getNewestKey() {
    return keys.values().iterator().next();
  }

  @Override
  public Principal getPrincipal() {
    return Principal.SERVER;
  }

  @Override
  Map<Long, SigningKey> getKeys() {
    return keys;
  }

  @Override
  ByteString getEncodedClaims() {
    return ByteString.EMPTY;
  }
}
