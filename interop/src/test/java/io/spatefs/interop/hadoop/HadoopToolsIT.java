package io.spatefs.interop.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.interop.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shell, globs and {@link FileContext}, as an ordinary user. */
class HadoopToolsIT {
  private final Configuration configuration = new Configuration();
  private FileSystem fileSystem;

  @BeforeEach
  void openFileSystem() throws IOException {
    configuration.set("fs.defaultFS", "spate:///");
    configuration.set("fs.AbstractFileSystem.spate.impl", "io.spatefs.hadoop.SpateFs");
    fileSystem =
        SpateContract.openFileSystem(configuration, TestCluster.getShared().getUserConfig("alice"));
  }

  @Test
  void runsShellCommands(@TempDir java.nio.file.Path local) throws Exception {
    String input = Files.writeString(local.resolve("input"), "line\n").toString();
    runShell("-mkdir", "-p", "/shell/a");
    runShell("-put", input, "/shell/a/f");
    runShell("-appendToFile", input, "/shell/a/f");
    runShell("-cp", "-p", "/shell/a", "/shell/b");
    runShell("-mv", "/shell/b/f", "/shell/b/g");
    runShell("-chmod", "640", "/shell/b/g");
    runShell("-chgrp", "lab", "/shell/b/g");
    runShell("-truncate", "7", "/shell/b/g");
    runShell("-touchz", "/shell/b/empty");
    assertThat(runShell("-cat", "/shell/*/?")).isEqualTo("line\nline\nline\nli");
    assertThat(runShell("-ls", "-R", "/shell"))
        .containsPattern("-rw-r----- +1 alice lab +7 .* /shell/b/g");
    assertThat(runShell("-count", "/shell")).containsPattern("3 +3 +17 /shell");
    runShell("-get", "/shell/b/g", local.resolve("output").toString());
    assertThat(local.resolve("output")).hasContent("line\nli");
    runShell("-rm", "-r", "/shell");
    assertThat(fileSystem.exists(new Path("/shell"))).isFalse();
  }

  @Test
  void globsNamesWithColons() throws IOException {
    fileSystem.create(new Path("/glob/t08:15/u09:30")).close();
    for (String pattern : List.of("/glob/*/*", "/glob/t08:15/u*", "/glob/{x,t08:15}/u09:30")) {
      assertThat(fileSystem.globStatus(new Path(pattern)))
          .extracting(status -> status.getPath().toString())
          .containsExactly("spate:/glob/t08:15/u09:30");
    }
  }

  @Test
  void replacesThroughFileContext() throws IOException {
    FileContext context = FileContext.getFileContext(configuration);
    Path source = new Path("/context/source");
    Path destination = new Path("/context/destination");
    fileSystem.create(destination).close();
    try (OutputStream output = context.create(source, EnumSet.of(CreateFlag.CREATE))) {
      output.write(7);
    }
    assertThatThrownBy(() -> context.rename(source, destination))
        .isInstanceOf(FileAlreadyExistsException.class);
    context.rename(source, destination, Options.Rename.OVERWRITE);
    assertThat(context.getFileStatus(destination).getLen()).isEqualTo(1);
  }

  @Test
  void namesTheMissingSetting() {
    assertThatThrownBy(() -> FileSystem.newInstance(URI.create("spate://archive/"), configuration))
        .hasMessageContaining("fs.spate.config.archive");
  }

  private String runShell(String... arguments) throws Exception {
    PrintStream original = System.out;
    var output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      assertThat(new FsShell(configuration).run(arguments)).as(arguments[0]).isZero();
    } finally {
      System.setOut(original);
    }
    return output.toString(UTF_8);
  }
}
