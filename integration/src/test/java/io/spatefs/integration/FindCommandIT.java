package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code spate fs find} and {@code du} on one tree. A {@code ~} is the test's directory. */
class FindCommandIT {
  private static String root = "";

  @BeforeAll
  static void createTree() throws IOException {
    root = SharedCluster.createDirectory();
    try (SpateClient client = SharedCluster.connect()) {
      client.mkdirs(root + "/a/b");
      client.mkdirs(root + "/old");
      for (String name : List.of("/a/x.bam", "/a/b/y.bam", "/a/b/z.txt")) {
        client.create(root + name);
      }
      client.link(root + "/a/x.bam", root + "/x.link");
      client.createSymlink(root + "/s", "a");
      client.setAttributes(root + "/a/x.bam", new AttributeChanges().setSize(4096).setOwner("ada"));
      for (String name : List.of("/a/b/z.txt", "/old", "/a")) {
        client.setAttributes(root + name, new AttributeChanges().setMtimeMicros(1_000_000));
      }
      client.create(root + "/a/new");
    }
  }

  @Test
  void selectsByNameTypeSizeAndOwner() throws IOException {
    assertThat(readOutput("find ~ --name *.bam"))
        .containsExactlyInAnyOrder("~/a/x.bam", "~/a/b/y.bam");
    assertThat(readOutput("find ~ --size +1K")).containsExactlyInAnyOrder("~/a/x.bam", "~/x.link");
    assertThat(readOutput("find ~ --size -1 --type f"))
        .containsExactlyInAnyOrder("~/a/new", "~/a/b/y.bam", "~/a/b/z.txt");
    assertThat(readOutput("find ~ --user ada --iname *.BAM")).containsExactly("~/a/x.bam");
    assertThat(readOutput("find ~ --type d,l"))
        .containsExactlyInAnyOrder("~", "~/a", "~/a/b", "~/old", "~/s");
  }

  @Test
  void testsDirectoryByTheTimeOfItsLastChildChange() throws IOException {
    assertThat(readOutput("find ~ --mtime +90d")).containsExactlyInAnyOrder("~/a/b/z.txt", "~/old");
    assertThat(readOutput("find ~ --mtime +90d --maxdepth 1")).containsExactly("~/old");
  }

  @Test
  void limitsDepthAndFollowsOperandOnlyWithSlash() throws IOException {
    assertThat(readOutput("find ~/s")).containsExactly("~/s");
    assertThat(readOutput("find ~/s/ --mindepth 1 --maxdepth 1"))
        .containsExactlyInAnyOrder("~/s/b", "~/s/new", "~/s/x.bam");
    assertThat(readOutput("find ~/a/b --name b")).containsExactly("~/a/b");
    runFs("find ~/absent").assertError("absent", "not found");
    runFs("find ~ --mtime old").assertError("--mtime is 'old'");
  }

  @Test
  void duCountsLinkedFileOnce() throws IOException {
    assertThat(readOutput("du -sb ~")).containsExactly("4097\t~");
    assertThat(readOutput("du -sbc ~/x.link ~/a"))
        .containsExactly("4096\t~/x.link", "0\t~/a", "4096\ttotal");
    assertThat(readOutput("du -a --inodes ~/a/b"))
        .containsExactly("1\t~/a/b/y.bam", "1\t~/a/b/z.txt", "3\t~/a/b");
  }

  /** NUL and the next line's size {@code 90} have the form of an escaped byte of a name. */
  @Test
  void writesEachNulTerminatorToStandardOutputOfProcess() throws IOException {
    String file = SharedCluster.createDirectory() + "/f";
    try (SpateClient client = SharedCluster.connect()) {
      client.create(file);
      client.setAttributes(file, new AttributeChanges().setSize(90));
    }
    assertThat(Cli.run(SharedCluster.get(), "fs", "du", "-bc0", file).requireOutput())
        .isEqualTo("90\t" + file + "\0" + "90\ttotal\0");
    assertThat(Cli.run(SharedCluster.get(), "fs", "find", file, "--print0").requireOutput())
        .isEqualTo(file + "\0");
  }

  private static Cli.Result runFs(String arguments) throws IOException {
    return Cli.runInProcess(SharedCluster.get(), ("fs " + arguments.replace("~", root)).split(" "));
  }

  private static List<String> readOutput(String arguments) throws IOException {
    return runFs(arguments).requireOutput().replace(root, "~").lines().toList();
  }
}
