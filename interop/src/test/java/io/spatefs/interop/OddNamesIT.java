package io.spatefs.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.SpateClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Names written through one interface are the same through every other. */
class OddNamesIT {
  private static final List<String> INTERFACES = List.of("java", "hadoop", "mount", "webhdfs");
  private static final List<String> NAMES =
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
          "café",
          "cafe\u0301",
          "基因组",
          "🧬",
          "\uFFFD",
          " a",
          "a ",
          "a\nb",
          "\"a'",
          "[a]",
          "-a",
          "x".repeat(255));

  static Stream<Arguments> listInterfacePairs() {
    return INTERFACES.stream()
        .flatMap(writer -> INTERFACES.stream().map(reader -> Arguments.of(writer, reader)));
  }

  @ParameterizedTest
  @MethodSource("listInterfacePairs")
  void preservesNames(String writerName, String readerName) throws IOException {
    String directory = createDirectory(writerName + "-" + readerName);
    String otherDirectory = createDirectory("other");
    try (NamespaceDriver writer = NamespaceDriver.openDriver(writerName);
        NamespaceDriver reader = NamespaceDriver.openDriver(readerName)) {
      for (String name : NAMES) {
        writer.writeFile(directory + name, name.getBytes(UTF_8));
        reader.renameEntry(directory + name, otherDirectory + name);
        writer.renameEntry(otherDirectory + name, directory + "temporary");
        writer.renameEntry(directory + "temporary", directory + name);
      }
      assertThat(reader.listNames(directory)).containsExactlyInAnyOrderElementsOf(NAMES);
      for (String name : NAMES) {
        assertThat(reader.getSize(directory + name)).isEqualTo(name.getBytes(UTF_8).length);
        assertThat(reader.readFile(directory + name)).isEqualTo(name.getBytes(UTF_8));
        reader.deleteEntry(directory + name);
      }
      assertThat(writer.listNames(directory)).isEmpty();
    }
  }

  @Test
  void preservesNamesInCommands(@TempDir Path input, @TempDir Path output) throws IOException {
    String directory = createDirectory("commands");
    for (String name : NAMES) {
      Files.writeString(input.resolve(name), name);
    }
    runOnNames("put", input + "/", directory);
    try (NamespaceDriver reader = NamespaceDriver.openDriver("java")) {
      assertThat(reader.listNames(directory)).containsExactlyInAnyOrderElementsOf(NAMES);
    }
    assertThat(runOnNames("cat", directory)).isEqualTo(String.join("", NAMES));
    runOnNames("get", directory, output.toString());
    for (String name : NAMES) {
      assertThat(Files.readString(output.resolve(name))).isEqualTo(name);
    }
    assertThatThrownBy(() -> runOnNames("put", input + "/", directory))
        .hasMessageContaining("already exists");
    assertThatThrownBy(() -> runOnNames("get", directory, output.toString()))
        .hasMessageContaining("already exists");
    String destination = createDirectory("moved");
    runOnNames("mv", directory, destination);
    assertThat(runOnNames("stat", destination, "--format=%F")).hasLineCount(NAMES.size());
    runOnNames("rm", destination);
    try (NamespaceDriver reader = NamespaceDriver.openDriver("java")) {
      assertThat(reader.listNames(destination)).isEmpty();
    }
  }

  @Test
  void preservesNamesThatAreNotUtf8(@TempDir Path local) throws IOException {
    String directory = createDirectory("bytes");
    String script =
"""
set -e; export SPATE_CONFIG=$1; cd "$2"; name=$(printf 'caf\\351')
mkdir copy; printf rows > "$name"
"$0" fs put "$name" "$3"
"$0" fs get "$3$("$0" fs ls "$3")" copy
cmp "$name" "copy/$name"
""";
    TestCluster.runCommand(
        "sh",
        "-c",
        script,
        TestCluster.REPOSITORY.resolve("bin/spate").toString(),
        TestCluster.getShared().getUserConfig("alice").toString(),
        local.toString(),
        directory);
    for (String interfaceName : List.of("java", "hadoop", "webhdfs")) {
      try (NamespaceDriver reader = NamespaceDriver.openDriver(interfaceName)) {
        assertThat(reader.listNames(directory)).containsExactly("caf\0E9");
        assertThat(reader.readFile(directory + "caf\0E9")).isEqualTo("rows".getBytes(UTF_8));
      }
    }
  }

  private static String runOnNames(String command, String prefix, String... lastArguments)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("fs", command));
    NAMES.forEach(name -> arguments.add(prefix + name));
    Collections.addAll(arguments, lastArguments);
    return TestCluster.runSpate(
        TestCluster.getShared().getUserConfig("alice"), arguments.toArray(String[]::new));
  }

  private static String createDirectory(String name) throws IOException {
    try (SpateClient client = SpateClient.connect(TestCluster.getShared().getUserConfig("alice"))) {
      client.mkdirs("/names/" + name);
    }
    return "/names/" + name + "/";
  }
}
