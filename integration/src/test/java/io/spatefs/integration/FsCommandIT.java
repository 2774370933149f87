package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.cli.SpateCommand;
import io.spatefs.client.AttributeChanges;
import io.spatefs.client.SpateClient;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.wire.Attributes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** {@code spate fs} against the behavior of coreutils. A {@code ~} is the test's directory. */
class FsCommandIT {
  private String root;

  @BeforeEach
  void createRoot() throws IOException {
    root = SharedCluster.createDirectory();
  }

  @Test
  void mkdirNeedsParentsOptionForMissingAncestors() throws IOException {
    runFs("mkdir ~/a/b").assertError("/a/b", "not found");
    readOutput("mkdir -p -m 700 ~/a/b");
    readOutput("mkdir -p ~/a/b /");
    runFs("mkdir ~/a").assertError("already exists");
    assertThat(readOutput("stat -c %a,%F ~/a ~/a/b"))
        .containsExactly("755,directory", "700,directory");
    readOutput("touch ~/file");
    runFs("mkdir -p ~/file").assertError("/file");
  }

  @Test
  void lsPrintsOneNamePerLineInByteOrder() throws IOException {
    readOutput("touch ~/b ~/.hidden ~/a ~/B");
    assertThat(readOutput("ls ~")).containsExactly("B", "a", "b");
    assertThat(readOutput("ls -a ~")).containsExactly(".hidden", "B", "a", "b");
    assertThat(readOutput("ls ~/a")).containsExactly("~/a");
    assertThat(readOutput("ls -l ~").getFirst()).matches("-rw-r--r-- 1 root +root +0 .* B");
  }

  @Test
  void touchKeepsIdentityAndAdvancesMtime() throws IOException {
    try (SpateClient client = SharedCluster.connect()) {
      Attributes before = client.create(root + "/file");
      readOutput("touch -c ~/file ~/absent");
      Attributes after = client.stat(root + "/file");
      assertThat(after.getId()).isEqualTo(before.getId());
      assertThat(after.getMtimeMicros()).isGreaterThan(before.getMtimeMicros());
      assertThat(readOutput("ls ~")).containsExactly("file");
    }
  }

  @Test
  void mvRenamesReplacesAndMovesIntoDirectory() throws IOException {
    readOutput("mkdir ~/d");
    readOutput("touch ~/a ~/b ~/c");
    runFs("mv -n ~/a ~/b").assertError("already exists");
    runFs("mv ~/a ~/absent/").assertError("not a directory");
    assertThat(runFs("mv ~/a ~/b ~/c").exitStatus()).isEqualTo(1);
    assertThat(readOutput("ls ~")).containsExactly("a", "b", "c", "d");
    List<String> id = readOutput("stat -c %i ~/a");
    readOutput("mv ~/a ~/b");
    readOutput("mv ~/b ~/c ~/d");
    assertThat(readOutput("ls -R ~")).containsExactly("~:", "d", "", "~/d:", "b", "c");
    assertThat(readOutput("stat -c %i ~/d/b")).isEqualTo(id);
  }

  @Test
  void mvNeverReplacesEarlierSource() throws IOException {
    readOutput("mkdir ~/a ~/b ~/d");
    readOutput("touch ~/a/f ~/b/f");
    List<String> ids = readOutput("stat -c %i ~/a/f ~/b/f");
    runFs("mv ~/a/f ~/b/f ~/d").assertError("/b/f", "an earlier source");
    assertThat(readOutput("stat -c %i ~/d/f ~/b/f")).isEqualTo(ids);
  }

  @Test
  void recursiveCommandsContinueAfterUnreadableDirectory(@TempDir Path directory)
      throws IOException {
    Path token = directory.resolve("token");
    Cli.runInProcess(SharedCluster.get(), "token", "issue", "alice", "--output=" + token)
        .requireOutput();
    readOutput("mkdir -m 700 ~/a ~/b");
    readOutput("touch ~/a/hidden ~/b/f");
    readOutput("chown -R alice ~/b");
    String asAlice = " --set=token.file=" + token;

    Cli.Result listing = runFs("ls -R ~" + asAlice);
    listing.assertError(root + "/a", "permission denied");
    assertThat(listing.output()).endsWith("/b:\nf\n");
    Cli.Result usage = runFs("du -s --inodes ~" + asAlice);
    usage.assertError(root + "/a", "permission denied");
    assertThat(usage.output()).startsWith("4\t");
    readOutput("chmod 744 ~/a");
    runFs("du ~/a" + asAlice).assertError(root + "/a", "permission denied");
    runFs("ls -l ~/a" + asAlice).assertError("hidden", "permission denied");
    readOutput("chmod 700 ~/a");
    assertThat(runFs("chmod -R 750 ~" + asAlice).exitStatus()).isEqualTo(1);
    assertThat(readOutput("stat -c %a ~/a ~/b/f")).containsExactly("700", "750");
  }

  @Test
  void transfersNameMissingLocalPathAndContinue(@TempDir Path directory) throws IOException {
    Path absent = directory.resolve("absent");
    Path present = Files.writeString(directory.resolve("present"), "text");
    runFs("put " + absent + " " + present + " ~").assertError(absent + ": No such file");
    assertThat(readOutput("ls -a ~")).containsExactly("present");
    runFs("get ~/present " + absent + "/copy").assertError(absent + ": No such file");
    runFs("get ~/present -").assertError("fs cat");
  }

  @Test
  void rmContinuesAfterFailedOperand() throws IOException {
    readOutput("mkdir -p ~/d/e");
    readOutput("touch ~/f");
    runFs("rm ~/absent ~/f").assertError("absent", "not found");
    runFs("rm ~/d/e").assertError("is a directory");
    runFs("rm -d ~/d").assertError("not empty");
    assertThat(readOutput("ls ~")).containsExactly("d");
    readOutput("rm -rf ~/d ~/absent");
    assertThat(readOutput("ls ~")).isEmpty();
  }

  @Test
  void chmodAndChownChangeSubtrees() throws IOException {
    readOutput("mkdir ~/d");
    readOutput("touch ~/d/f");
    readOutput("chmod -R g+w,o= ~/d");
    readOutput("chmod -w ~/d/f");
    readOutput("chown -R alice:lab ~/d");
    readOutput("chown :staff ~/d");
    runFs("chmod 999 ~/d").assertError("mode is '999'");
    assertThat(readOutput("stat -c %a,%U,%G ~/d ~/d/f"))
        .containsExactly("770,alice,staff", "460,alice,lab");
  }

  @Test
  void lnCreatesHardAndSymbolicLinks() throws IOException {
    readOutput("touch ~/file");
    readOutput("ln ~/file ~/hard");
    assertThat(readOutput("stat -c %h ~/file")).containsExactly("2");
    readOutput("ln -s ../elsewhere/target ~");
    assertThat(readOutput("readlink ~/target")).containsExactly("../elsewhere/target");
    assertThat(readOutput("ls ~")).containsExactly("file", "hard", "target");
  }

  @Test
  void duSumsSizes() throws IOException {
    readOutput("mkdir ~/d");
    readOutput("touch ~/d/f ~/g");
    try (SpateClient client = SharedCluster.connect()) {
      client.setAttributes(root + "/d/f", new AttributeChanges().setSize(1500));
      client.setAttributes(root + "/g", new AttributeChanges().setSize(1 << 20));
    }
    assertThat(readOutput("du ~")).containsExactly("2\t~/d", "1026\t~");
    runFs("du -d -1 ~").assertError("--max-depth is -1");
    assertThat(readOutput("du -sb ~")).containsExactly("1050076\t~");
    assertThat(readOutput("du -h ~")).containsExactly("1.5K\t~/d", "1.1M\t~");
    assertThat(readOutput("du -s --inodes ~")).containsExactly("4\t~");
  }

  @Test
  void launcherKeepsUtf8NamesInPosixLocale() throws IOException {
    Cli.run(SharedCluster.get(), "fs", "touch", root + "/é 基因 🧬").requireOutput();
    assertThat(readOutput("ls ~")).containsExactly("é 基因 🧬");
    assertThat(Cli.run(SharedCluster.get(), "fs", "ls", root).requireOutput())
        .isEqualTo("é 基因 🧬\n");
  }

  @Test
  void invalidPathsChangeNothing() throws IOException {
    runFs("touch relative").assertError("'relative'", "must start with '/'");
    runFs("mkdir -p ~/a/../b").assertError("'..'");
    runFs("mkdir -p ~/a/" + "x".repeat(256)).assertError("256 bytes");
    assertThat(readOutput("ls -a ~")).isEmpty();
  }

  @Test
  void transfersNeverReplaceEarlierSource(@TempDir Path directory) throws IOException {
    for (String lane : List.of("a", "b")) {
      Files.writeString(Files.createDirectory(directory.resolve(lane)).resolve("f"), lane);
      readOutput("mkdir ~/" + lane);
      readOutput("put %s/%s/f ~/%s".formatted(directory, lane, lane));
    }
    runFs("put -f %s/a/f %s/b/f ~".formatted(directory, directory)).assertError("earlier source");
    runFs("get -f ~/f ~/b/f " + directory).assertError("earlier source");
    assertThat(directory.resolve("f")).hasContent("a");
  }

  @Test
  void getSyncsCopyBeforeRenamingIt(@TempDir Path directory) throws IOException {
    readOutput("touch ~/f");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      readOutput("get ~/f " + directory);
      recording.dump(directory.resolve("events.jfr"));
    }
    assertThat(RecordingFile.readAllEvents(directory.resolve("events.jfr")))
        .anyMatch(event -> event.getString("path").contains("/.spate-"));
  }

  @Test
  void getKeepsExecuteBit(@TempDir Path directory) throws IOException {
    readOutput("touch ~/f");
    readOutput("chmod 700 ~/f");
    readOutput("get ~/f " + directory);
    assertThat(directory.resolve("f")).isExecutable();
  }

  @Test
  void getKeepsAclOfReplacedFile(@TempDir Path directory) throws Exception {
    readOutput("touch ~/f");
    Path file = Files.createFile(directory.resolve("f"));
    // user::rw- user:61001:rw- group::--- mask::rw- other::---
    String acl =
        "0200000001000600ffffffff0200060049ee000004000000ffffffff10000600ffffffff20000000ffffffff";
    String arguments = "'" + file + "', 'system.posix_acl_access'";
    runPython("os.setxattr(%s, bytes.fromhex('%s'))".formatted(arguments, acl));
    readOutput("get -f ~/f " + directory);
    runPython("assert os.getxattr(%s).hex() == '%s'".formatted(arguments, acl));
  }

  private static void runPython(String statement) throws Exception {
    assertThat(new ProcessBuilder("python3", "-c", "import os; " + statement).start().waitFor())
        .as(statement)
        .isZero();
  }

  @Test
  void walksDeepestTree() throws IOException {
    try (SpateClient client = SharedCluster.connect()) {
      client.mkdirs(root + "/d".repeat(995));
      assertThat(Cli.run(SharedCluster.get(), "fs", "du", "-s", "--inodes", root).requireOutput())
          .startsWith("996\t");
      client.delete(root, true);
    }
  }

  @Test
  void trailingSlashNeedsDirectory() throws IOException {
    readOutput("touch ~/f");
    for (String command : List.of("touch ~/new/", "ln ~/f ~/missing/", "mv ~/f/ ~/g")) {
      runFs(command).assertError("not a directory");
    }
    assertThat(readOutput("ls ~")).containsExactly("f");
  }

  @Test
  void trailingSlashAfterFileFailsEveryCommand(@TempDir Path directory) throws IOException {
    readOutput("touch ~/f");
    readOutput("ln -s f ~/link");
    String expected = runFs("stat ~/f").requireOutput();
    for (String command :
        List.of(
            "ls %s",
            "stat %s",
            "du %s",
            "cat %s",
            "touch %s",
            "touch -c %s",
            "chmod 600 %s",
            "chown bob %s",
            "readlink %s",
            "rewrite %s",
            "rm %s",
            "ln %s ~/g",
            "get %s " + directory)) {
      for (String operand : List.of("~/f/", "~/link/")) {
        runFs(command.formatted(operand)).assertError("not a directory");
      }
    }
    readOutput("rm -f ~/f/ ~/link/");
    assertThat(readOutput("ls ~")).containsExactly("f", "link");
    assertThat(runFs("stat ~/f").requireOutput()).isEqualTo(expected);
  }

  @Test
  void lsPrintsNamesThatAreNotUtf8InByteOrder() throws IOException {
    // In ISO 8859-1, each character is one byte of the name.
    List<String> names =
        Stream.of("caf", "cafe", "caf\303", "caf\303\251", "caf\351", "caf\351s", "z", "\351")
            .map(name -> FileNames.escape(name.getBytes(StandardCharsets.ISO_8859_1)))
            .toList();
    try (SpateClient client = SharedCluster.connect()) {
      for (String name : names) {
        client.create(root + "/" + name);
      }
    }
    assertThat(readOutput("ls ~")).isEqualTo(names);
  }

  @Test
  void forcedRmIgnoresPathBelowFile() throws IOException {
    readOutput("touch ~/f");
    assertThat(readOutput("rm -f ~/f/x")).isEmpty();
  }

  @Test
  void duCountsNestedOperandOnce() throws IOException {
    readOutput("mkdir -p ~/a/b");
    assertThat(readOutput("du -s --inodes ~/a ~/a/b")).containsExactly("2\t~/a");
    assertThat(readOutput("du -s --inodes ~/a/b ~/a ~/a/b")).containsExactly("1\t~/a/b", "1\t~/a");
  }

  @Test
  void duKeepsOnlyTheIdsOfOperandsAndLinkedFiles() throws IOException {
    readOutput("mkdir -p ~/a/b ~/c");
    readOutput("touch ~/a/f ~/a/b/g ~/c/h");
    readOutput("ln ~/a/f ~/c/f");
    String config = "--config=" + SharedCluster.get().getClientConfig();
    String[] arguments = {"fs", "du", root + "/a", root + "/c", config};
    CommandLine commandLine =
        SpateCommand.createCommandLine(arguments).setOut(new PrintWriter(Writer.nullWriter()));

    assertThat(commandLine.execute(arguments)).isZero();

    Object command = commandLine.getParseResult().asCommandLineList().getLast().getCommand();
    assertThat(command).extracting("countedIds", InstanceOfAssertFactories.COLLECTION).hasSize(3);
  }

  @Test
  void duReportsOverflow() throws IOException {
    readOutput("touch ~/f ~/g");
    try (SpateClient client = SharedCluster.connect()) {
      for (String name : List.of("/f", "/g")) {
        client.setAttributes(root + name, new AttributeChanges().setSize(Long.MAX_VALUE));
      }
      runFs("du -sb ~").assertError("total size exceeds");
      client.delete(root, true);
    }
  }

  private Cli.Result runFs(String arguments) throws IOException {
    return Cli.runInProcess(SharedCluster.get(), ("fs " + arguments.replace("~", root)).split(" "));
  }

  private List<String> readOutput(String arguments) throws IOException {
    return runFs(arguments).requireOutput().replace(root, "~").lines().toList();
  }
}
