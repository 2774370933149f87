package io.spatefs.integration.edgecase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.integration.Cli;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual and invalid names. */
class NameIT extends NamespaceFixture {
  private static final List<String> UNUSUAL_NAMES =
      List.of(
          "a b",
          "a+b",
          "a%20b",
          "a%2Fb",
          "9%",
          "k=v",
          "a;b",
          "a#b",
          "a?b",
          "a&b",
          "a\\b",
          "{x}",
          "a*",
          "t08:15",
          "a\nb",
          "é",
          java.text.Normalizer.normalize("é", java.text.Normalizer.Form.NFD),
          "基因",
          "🧬",
          "x".repeat(255));

  @Test
  void unusualNamesStayDistinctAndUnchanged() throws Exception {
    first.mkdir(root + "/in");
    first.mkdir(root + "/out");
    for (String name : UNUSUAL_NAMES) {
      long id = first.create(root + "/in/" + name).getId();
      second.rename(root + "/in/" + name, root + "/out/" + name);
      assertThat(first.stat(root + "/out/" + name).getId()).isEqualTo(id);
    }
    assertThat(listNames(root + "/out")).containsExactlyInAnyOrderElementsOf(UNUSUAL_NAMES);
    for (String name : UNUSUAL_NAMES) {
      Cli.runInProcess(getCluster(), "fs", "rm", root + "/out/" + name).requireOutput();
    }
    assertThat(listNames(root + "/out")).isEmpty();
  }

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
