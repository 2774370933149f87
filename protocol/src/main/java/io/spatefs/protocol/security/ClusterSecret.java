package io.spatefs.protocol.security;

import com.google.protobuf.ByteString;
import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.TokenClaims;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.security.MessageDigest;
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
import java.util.function.UnaryOperator;

/** The keys that servers share, newest first, and the ids of revoked tokens. Immutable. */
public final class ClusterSecret extends Credentials {
  private static final String KEY_PREFIX = "spate-key-1.";
  private static final String REVOKED_PREFIX = "revoked.";
  private static final String RETIRED_PREFIX = "retired.";
  private static final int MAX_CLAIMS_BYTES = 6_000;

  private final Map<Long, SigningKey> keys = new LinkedHashMap<>();
  private final Set<String> revokedTokenIds;

  /** Recorded so that restoring an older backup does not make these keys valid again. */
  private final Set<Long> retiredKeyIds;

  private ClusterSecret(
      Collection<SigningKey> keys, Set<String> revokedTokenIds, Set<Long> retiredKeyIds) {
    for (SigningKey key : keys) {
      this.keys.put(key.computeId(), key);
    }
    this.retiredKeyIds = retiredKeyIds;
    this.revokedTokenIds = revokedTokenIds;
  }

  public static ClusterSecret generate() {
    return new ClusterSecret(List.of(), Set.of(), Set.of()).addKey();
  }

  public static ClusterSecret read(Path file) {
    return CredentialFiles.read(file, "secret", ClusterSecret::parse);
  }

  /** Replaces the secret in {@code file}. Its lock keeps concurrent updates from being lost. */
  public static void updateFile(Path file, UnaryOperator<ClusterSecret> update) throws IOException {
    // Not ".lock", which earlier releases created readable, so that any account may hold it.
    Path lockPath = PrivateFiles.createFile(Path.of(file.toRealPath() + ".update-lock"));
    // The secret's owner must be able to open a file that root has created.
    Files.getFileAttributeView(lockPath, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
        .setOwner(Files.getOwner(file));
    try (var lockFile = FileChannel.open(lockPath, StandardOpenOption.WRITE)) {
      lockFile.lock();
      update.apply(read(file)).write(file);
    }
  }

  /** The inverse of {@link #formatLines}. */
  public static ClusterSecret parse(List<String> lines) {
    Set<Long> retiredKeyIds = new LinkedHashSet<>();
    List<SigningKey> keys = new ArrayList<>();
    Set<String> revokedTokenIds = new LinkedHashSet<>();
    for (String line : lines) {
      if (line.startsWith(KEY_PREFIX)) {
        keys.add(SigningKey.decode(line.substring(KEY_PREFIX.length())));
      } else if (line.startsWith(REVOKED_PREFIX)) {
        revokedTokenIds.add(line.substring(REVOKED_PREFIX.length()));
      } else if (line.startsWith(RETIRED_PREFIX)) {
        retiredKeyIds.add(Long.parseUnsignedLong(line.substring(RETIRED_PREFIX.length()), 16));
      } else {
        throw new IllegalArgumentException(
            "expected each line to start with '%s', '%s' or '%s'"
                .formatted(KEY_PREFIX, REVOKED_PREFIX, RETIRED_PREFIX));
      }
    }
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("it contains no key");
    }
    return new ClusterSecret(keys, revokedTokenIds, retiredKeyIds);
  }

  /** Writes an owner-only file, atomically. */
  public void write(Path file) {
    CredentialFiles.write(file, formatLines());
  }

  /** Returns the lines of the secret file. */
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    keys.values().forEach(key -> lines.add(KEY_PREFIX + key.encode()));
    revokedTokenIds.forEach(id -> lines.add(REVOKED_PREFIX + id));
    retiredKeyIds.forEach(id -> lines.add(RETIRED_PREFIX + Long.toHexString(id)));
    return lines;
  }

  /** Returns the public ids of the valid and the retired keys, which identify the cluster. */
  public Set<Long> listKeyIds() {
    Set<Long> ids = new LinkedHashSet<>(keys.keySet());
    ids.addAll(retiredKeyIds);
    return ids;
  }

  /**
   * Returns a copy that also has the revocations of {@code other}, and those of its keys that this
   * secret has not retired. The signing key stays the same.
   */
  public ClusterSecret mergeSecret(ClusterSecret other) {
    Map<Long, SigningKey> mergedKeys = new LinkedHashMap<>(keys);
    other.keys.forEach(mergedKeys::putIfAbsent);
    return new ClusterSecret(mergedKeys.values(), revokedTokenIds, retiredKeyIds)
        .mergeRevocations(other);
  }

  /**
   * Returns a copy that also refuses the tokens and keys that {@code other} has revoked or retired.
   * The signing key stays valid, because running servers authenticate with it.
   */
  public ClusterSecret mergeRevocations(ClusterSecret other) {
    Set<String> revokedIds = new LinkedHashSet<>(revokedTokenIds);
    revokedIds.addAll(other.revokedTokenIds);
    Set<Long> retiredIds = new LinkedHashSet<>(retiredKeyIds);
    retiredIds.addAll(other.retiredKeyIds);
    retiredIds.remove(getNewestKey().computeId());
    Map<Long, SigningKey> validKeys = new LinkedHashMap<>(keys);
    validKeys.keySet().removeAll(retiredIds);
    return new ClusterSecret(validKeys.values(), revokedIds, retiredIds);
  }

  /** Returns a copy with a new key that signs from now on. The previous keys stay valid. */
  public ClusterSecret addKey() {
    List<SigningKey> newKeys = new ArrayList<>(keys.values());
    newKeys.add(0, new SigningKey(SigningKey.generateRandomBytes()));
    return new ClusterSecret(newKeys, revokedTokenIds, retiredKeyIds);
  }

  /** Returns a copy with the newest key only, which invalidates the tokens of the others. */
  public ClusterSecret retirePreviousKeys() {
    Set<Long> retiredIds = listKeyIds();
    retiredIds.remove(getNewestKey().computeId());
    return new ClusterSecret(List.of(getNewestKey()), revokedTokenIds, retiredIds);
  }

  /** Returns a copy that refuses the token with {@code tokenId}. */
  public ClusterSecret revokeToken(String tokenId) {
    if (!tokenId.matches("[0-9a-f]{16}")) {
      throw new IllegalArgumentException("a token id must be 16 lowercase hexadecimal digits");
    }
    Set<String> ids = new LinkedHashSet<>(revokedTokenIds);
    ids.add(tokenId);
    return new ClusterSecret(keys.values(), ids, retiredKeyIds);
  }

  /** Signs a token. The first of {@code groups} is the primary group, by default {@code user}. */
  public Token issueToken(String user, List<String> groups, boolean superuser, Duration lifetime) {
    return signToken(user, groups, superuser, false, lifetime);
  }

  /**
   * Signs the token of a shared mount, which acts for all users, and for root if {@code superuser}.
   */
  public Token issueMountToken(String name, boolean superuser, Duration lifetime) {
    return signToken(name, List.of(), superuser, true, lifetime);
  }

  private Token signToken(
      String user, List<String> groups, boolean superuser, boolean mount, Duration lifetime) {
    validateName(user);
    groups.forEach(ClusterSecret::validateName);
    SigningKey key = getNewestKey();
    TokenClaims claims =
        TokenClaims.newBuilder()
            .setId(HexFormat.of().formatHex(SigningKey.generateRandomBytes(), 0, Long.BYTES))
            .setUser(user)
            .addAllGroups(groups.isEmpty() ? List.of(user) : groups)
            .setSuperuser(superuser)
            .setMount(mount)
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
    return createToken(claims);
  }

  /** Returns {@code token}, which this secret has just issued, with a start of its validity. */
  public Token addNotBefore(Token token, Instant notBefore) {
    return createToken(
        token.getClaims().toBuilder().setNotBeforeMillis(notBefore.toEpochMilli()).build());
  }

  private Token createToken(TokenClaims claims) {
    return new Token(claims, signClaims(getNewestKey(), claims.toByteString()));
  }

  private static void validateName(String name) {
    if (!name.matches("[^\\s\\p{Cntrl}:,/]{1,64}")) {
      throw new IllegalArgumentException(
          "user or group name is '"
              + name
              + "'; expected 1 to 64 characters without whitespace, ':', ',' or '/'");
    }
  }

  /** Returns the signature of a handle with {@code claims} by each key. */
  public List<ByteString> signHandle(ByteString claims) {
    return keys.values().stream()
        .map(key -> ByteString.copyFrom(key.sign("handle", claims)))
        .toList();
  }

  /** Returns whether one of {@code signatures} is that of {@link #signHandle} by a valid key. */
  public boolean verifyHandle(ByteString claims, List<ByteString> signatures) {
    return keys.values().stream()
        .map(key -> key.sign("handle", claims))
        .anyMatch(
            expected ->
                signatures.stream()
                    .anyMatch(actual -> MessageDigest.isEqual(expected, actual.toByteArray())));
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
