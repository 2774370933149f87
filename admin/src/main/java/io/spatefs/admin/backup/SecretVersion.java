package io.spatefs.admin.backup;

import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The state of a secret file, without its keys.
 *
 * @param revocations its lines that revoke a token or retire a key
 * @param changeTime its ctime, which a copy does not share. Empty before format 4
 */
record SecretVersion(List<String> keyIds, List<String> revocations, String changeTime) {
  static final SecretVersion UNKNOWN = new SecretVersion(List.of(), List.of(), "");

  static SecretVersion readFrom(Path file) throws IOException {
    String changeTime = String.valueOf(Files.getAttribute(file, "unix:ctime"));
    return describeSecret(ClusterSecret.read(file), changeTime);
  }

  static SecretVersion describeSecret(ClusterSecret secret, String changeTime) {
    return new SecretVersion(
        secret.listKeyIds().stream().map(Long::toHexString).toList(),
        secret.formatLines().stream()
            .filter(line -> line.startsWith("revoked.") || line.startsWith("retired."))
            .toList(),
        changeTime);
  }

  boolean sharesKeyWith(SecretVersion other) {
    return !Collections.disjoint(keyIds, other.keyIds);
  }

  ClusterSecret addRevocationsTo(ClusterSecret secret) {
    return secret.mergeRevocations(
        ClusterSecret.parse(
            Stream.concat(secret.formatLines().stream(), revocations.stream()).toList()));
  }
}
