package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs programs on mounts. The scripts hold the assertions. */
class MountIT {
  private TestCluster cluster;
  private String userMount;

  @BeforeEach
  void mountNamespace() throws IOException {
    cluster = TestCluster.getShared();
    userMount = cluster.getMount("alice", cluster.getUserConfig("alice")).toString();
  }

  @Test
  void runsCoreutilsTarRsyncAndGit(@TempDir Path local) throws IOException {
    assertThat(
            TestCluster.runCommand(
                "bash",
                TestCluster.SCRIPTS.resolve("mount_tools.sh").toString(),
                local.toString(),
                userMount + "/tools"))
        .endsWith("passed\n");
  }

  @Test
  void followsPosixOnTwoMounts() throws IOException {
    String operatorMount = cluster.getMount("operator", cluster.getOperatorConfig()).toString();
    assertThat(
            TestCluster.runCommand(
                "python3",
                TestCluster.SCRIPTS.resolve("mount_system_calls.py").toString(),
                userMount,
                operatorMount))
        .endsWith("OK\n");
  }

  @Test
  void detectsStaleCachedDirectory() throws IOException {
    Path cached =
        cluster.getMount(
            "directory-cache", cluster.getUserConfig("alice"), "--directory-cache-timeout=1h");
    Path original = Path.of(userMount, "cache");
    for (String text : List.of("first", "second")) {
      Files.writeString(Files.createDirectories(original.resolve("a")).resolve("f"), text);
      assertThat(cached.resolve("cache/a/f")).hasContent(text);
      Files.move(original, original.resolveSibling("cache-" + text));
    }
    assertThat(cached.resolve("cache/a")).doesNotExist();
  }

  @Test
  void refusesOtherLocalUsers() {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change its user id");
    assertThatThrownBy(() -> TestCluster.runScriptAsNobody("! ls ${0%/*} || ls $0", userMount))
        .hasMessageContaining("Permission denied");
  }
}
