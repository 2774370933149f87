package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the demo from the archive, unpacked outside the checkout. */
@Tag(FreshCluster.TAG)
class DistributionIT {
  private static final Pattern TOOL_ENTRY =
      Pattern.compile(
          "^io/spatefs/(bench|chaos|demo|simulation|synthetic)/|GenomicsNames|SyntheticNamespace");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]+)[#)]");
  private static final String NAME = "spate-" + System.getProperty("spate.version");

  @TempDir static Path installDirectory;
  @TempDir Path temporaryDirectory;

  @BeforeAll
  static void unpackArchive() throws IOException {
    Path archive = Cli.ROOT.resolve("distribution/target/" + NAME + ".tar.gz");
    Cli.run(
            new ProcessBuilder(
                "tar", "-xzf", archive.toString(), "-C", installDirectory.toString()))
        .requireOutput();
  }

  @AfterEach
  void checkNothingIsLeft() {
    assertThat(
            ProcessHandle.allProcesses()
                .flatMap(process -> process.info().commandLine().stream())
                .filter(command -> command.contains(temporaryDirectory.toString())))
        .isEmpty();
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void manualLinksOnlyToFilesOfTheArchive() throws IOException {
    Path root = installDirectory.resolve(NAME);
    List<Path> pages = new ArrayList<>(List.of(root.resolve("README.md")));
    try (Stream<Path> files = Files.list(root.resolve("docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    for (Path page : pages) {
      assertThat(RELATIVE_LINK.matcher(Files.readString(page)).results())
          .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
    }
  }

  @Test
  void demoPasses() throws IOException {
    assertThat(Cli.run(createDemo()).requireOutput())
        .containsSubsequence(
            "ops/s",
            "killed instance",
            "froze instance",
            "woke instance",
            "0 wrong, 0 unfinished",
            "fsck: clean",
            "PASSED");
  }

  /** The JVM treats SIGTERM as it does SIGINT, which a background job would ignore. */
  @Test
  void interruptedDemoEndsItsProcesses() throws Exception {
    Process demo = createDemo().redirectErrorStream(true).start();
    try {
      assertThat(demo.inputReader().lines().anyMatch(line -> line.contains("ops/s"))).isTrue();
    } finally {
      demo.toHandle().destroy();
    }
    assertThat(demo.inputReader().lines())
        .noneMatch(line -> line.contains("PASSED") || line.contains("\tat "));
    assertThat(demo.waitFor()).isNotZero();
  }

  /** A failure would go unnoticed, because store nodes only start more slowly without the cache. */
  @Test
  void storeTrainingRunSucceeds(@TempDir Path trainingDirectory) throws IOException {
    ProcessBuilder training =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            installDirectory.resolve(NAME + "/lib/spate.jar").toString(),
            "io.spatefs.cli.StoreTrainingRun",
            trainingDirectory.toString());
    assertThat(Cli.run(training.redirectErrorStream(true)).requireOutput())
        .contains("Shard 0: leading");
  }

  @Test
  void serverClassPathHasNoTools() throws IOException {
    Path library = installDirectory.resolve(NAME + "/lib");
    List<String> entries = new ArrayList<>(listEntries(library.resolve("spate.jar")));
    try (JarFile jar = new JarFile(library.resolve("spate.jar").toFile())) {
      for (String name : jar.getManifest().getMainAttributes().getValue("Class-Path").split(" ")) {
        entries.addAll(listEntries(library.resolve(name)));
      }
    }
    assertThat(entries)
        .contains("io/spatefs/namenode/Namenode.class")
        .filteredOn(TOOL_ENTRY.asPredicate())
        .isEmpty();
  }

  /** The Hadoop jar contains the client's jar and those of its dependencies. */
  @Test
  void hadoopJarHasNoToolsOrServers() throws IOException {
    assertThat(listEntries(installDirectory.resolve(NAME + "/hadoop/spate-hadoop.jar")))
        .contains("io/spatefs/client/SpateClient.class")
        .filteredOn(
            TOOL_ENTRY
                .asPredicate()
                .or(Pattern.compile("VirtualTimeLoop|^io/spatefs/(store|namenode)/").asPredicate()))
        .isEmpty();
  }

  @Test
  void helpNamesTheTools() throws IOException {
    var help =
        new ProcessBuilder(installDirectory.resolve(NAME + "/bin/spate").toString(), "--help");
    assertThat(Cli.run(help).requireOutput())
        .contains("\n  demo ", "\n  bench ", "\n  simulate ", "\n  chaos ");
  }

  private static List<String> listEntries(Path jarFile) throws IOException {
    try (JarFile jar = new JarFile(jarFile.toFile())) {
      return jar.stream().map(JarEntry::getName).toList();
    }
  }

  private ProcessBuilder createDemo() {
    ProcessBuilder builder =
        new ProcessBuilder(
                installDirectory.resolve(NAME + "/bin/spate").toString(),
                "demo",
                "--rate=300",
                "--duration=20s")
            .directory(installDirectory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TMPDIR", temporaryDirectory.toString());
    return builder;
  }
}
