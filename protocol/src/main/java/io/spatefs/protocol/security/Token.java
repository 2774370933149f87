package io.spatefs.protocol.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.TokenClaims;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * A user's claims and their signature by the cluster secret. The signature never travels: it is the
 * key of the handshake, which a server recomputes from the claims.
 */
public final class Token extends Credentials {
  /** The file of a cluster's mount token, which is beside its superuser's token. */
  public static final String MOUNT_FILE_NAME = "mount.token";

  private static final String FORMAT = "spate-token-1";

  private final TokenClaims claims;
  private final SigningKey signature;

  Token(TokenClaims claims, SigningKey signature) {
    this.claims = claims;
    this.signature = signature;
  }

  public static Token read(Path file) {
    return CredentialFiles.read(file, "token", lines -> decode(String.join("", lines)));
  }

  /**
   * Parses the result of {@link #encode}, without verifying the signature.
   *
   * @throws IllegalArgumentException if {@code text} is not a token
   */
  public static Token decode(String text) {
    String[] fields = text.strip().split("\\.", -1);
    if (fields.length != 3 || !fields[0].equals(FORMAT)) {
      throw new IllegalArgumentException("expected " + FORMAT + ".CLAIMS.SIGNATURE");
    }
    try {
      return new Token(
          TokenClaims.parseFrom(Base64.getUrlDecoder().decode(fields[1])),
          SigningKey.decode(fields[2]));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the claims of the token cannot be parsed", e);
    }
  }

  /** Returns the token as one line of URL-safe text, which is secret. */
  public String encode() {
    return String.join(
        ".",
        FORMAT,
        Base64.getUrlEncoder().withoutPadding().encodeToString(claims.toByteArray()),
        signature.encode());
  }

  /** Writes an owner-only file. */
  public void write(Path file) {
    CredentialFiles.write(file, List.of(encode()));
  }

  public TokenClaims getClaims() {
    return claims;
  }

  @Override
  public Principal getPrincipal() {
    return createPrincipal(claims);
  }

  static Principal createPrincipal(TokenClaims claims) {
    List<String> groups = List.copyOf(claims.getGroupsList());
    if (!claims.getMount()) {
      return new Principal(claims.getUser(), groups, claims.getSuperuser(), false);
    }
    Delegation delegation =
        claims.getSuperuser() ? Delegation.ALL_USERS : Delegation.ORDINARY_USERS;
    return new Principal(claims.getUser(), groups, false, false, delegation);
  }

  @Override
  Map<Long, SigningKey> getKeys() {
    return Map.of(claims.getKeyId(), signature);
  }

  @Override
  ByteString getEncodedClaims() {
    return claims.toByteString();
  }
}
