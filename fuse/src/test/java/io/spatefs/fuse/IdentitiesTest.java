package io.spatefs.fuse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.Requests;
import io.spatefs.fuse.libfuse.CallingThread;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CollectGarbageRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentitiesTest {
  private final ClusterSecret secret = ClusterSecret.generate();
  private final Duration lifetime = Duration.ofHours(1);

  @Test
  void onlyRootWithDelegationSharesAMount() throws IOException {
    Principal mount = secret.issueMountToken("node", true, lifetime).getPrincipal();
    Principal superuser = secret.issueToken("admin", List.of(), true, lifetime).getPrincipal();
    Principal user = secret.issueToken("ada", List.of(), false, lifetime).getPrincipal();
    assertThat(new Identities(mount, 0, 0).isShared()).isTrue();
    assertThat(new Identities(superuser, 0, 0).isShared()).isTrue();
    assertThat(new Identities(superuser, 1000, 1000).isShared()).isFalse();
    assertThat(new Identities(user, 0, 0).isShared()).isFalse();
    assertThatThrownBy(() -> new Identities(mount, 1000, 1000)).hasMessageContaining("only root");
  }

  @Test
  void mountTokenCoversRootButNoAdministration() throws Exception {
    Principal mount = secret.issueMountToken("node", true, lifetime).getPrincipal();
    Caller root = new Identities(mount, 0, 0).identifyCaller(new CallingThread(0, 0, 0));
    ClientRequest.Builder request = root.addIdentity(Requests.stat(SpatePath.ROOT));
    assertThat(mount.superuser()).isFalse();
    assertThat(mount.delegation().authorizeRequest(request.build()).superuser()).isTrue();
    request.setCollectGarbage(CollectGarbageRequest.getDefaultInstance());
    assertThatThrownBy(() -> mount.delegation().authorizeRequest(request.build()))
        .hasMessageContaining("file system operations");
  }
}
