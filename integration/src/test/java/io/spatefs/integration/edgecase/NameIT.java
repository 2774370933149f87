package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invalid names and symbolic links. {@code OddNamesIT} has the unusual, valid names. */
class NameIT extends NamespaceFixture {
  @Test
  void clientRefusesInvalidNames() throws Exception {
    for (String name :
        List.of(
            "a\0b", "a" + Character.MIN_SURROGATE, "x".repeat(256), "é".repeat(128), ".", "..")) {
      String path = root + "/" + name;
      assertThat(
              runRace(
                  () -> first.create(path),
                  () -> first.mkdirs(root + "/new/" + name),
                  () -> first.rename(root, path)))
          .containsOnly(Status.INVALID_PATH);
    }
    assertThat(listNames(root)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"61ff", "eda080", "610062", "2e2e", "c0af"})
  void namenodeRefusesInvalidBytes(String hexadecimalName) throws Exception {
    try (RawClient raw = new RawClient(getCluster().loadSettings())) {
      ClientRequest valid =
          raw.assignId(Requests.create(SpatePath.parse(root + "/f"), 0644, false));
      ByteString path =
          ByteString.copyFromUtf8(root + "/").concat(ByteString.fromHex(hexadecimalName));
      ClientReply reply = raw.sendUntilFinal(valid.toBuilder().setPath(path).build());
      assertThat(reply.getStatus()).isEqualTo(Status.INVALID_PATH);
      assertThat(reply.getMessage()).contains("path");
    }
    assertThat(listNames(root)).isEmpty();
  }

  @Test
  void symbolicLinkIsStoredButNeverFollowed() throws Exception {
    createFiles(root + "/d", 1);
    first.createSymlink(root + "/link", "d");
    assertThat(second.readSymlink(root + "/link")).isEqualTo("d");
    assertThat(getStatus(() -> second.create(root + "/link/f"))).isEqualTo(Status.NOT_DIRECTORY);
    second.delete(root + "/link", true);
    assertThat(listNames(root + "/d")).hasSize(1);
  }
}
