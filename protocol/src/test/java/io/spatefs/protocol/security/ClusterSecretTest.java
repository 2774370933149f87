package io.spatefs.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterSecretTest {
  private static final String TOKEN_ID = "0123456789abcdef";

  private final ClusterSecret saved = ClusterSecret.generate().revokeToken(TOKEN_ID);

  @Test
  void mergeAddsKeysAndRevocationsAfterTheSigningKey() {
    ClusterSecret fresh = ClusterSecret.generate();
    ClusterSecret merged = fresh.mergeSecret(saved);
    assertThat(merged.getKeys().keySet())
        .containsExactly(
            fresh.listKeyIds().iterator().next(), saved.listKeyIds().iterator().next());
    assertThat(merged.isRevoked(TOKEN_ID)).isTrue();
  }

  @Test
  void mergeOmitsRetiredKeys() {
    ClusterSecret rotated = ClusterSecret.parse(saved.addKey().retirePreviousKeys().formatLines());
    assertThat(rotated.listKeyIds()).containsAll(saved.listKeyIds());
    assertThat(rotated.mergeSecret(saved).formatLines()).isEqualTo(rotated.formatLines());
  }
}
