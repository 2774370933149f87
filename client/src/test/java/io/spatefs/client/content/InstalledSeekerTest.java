package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstalledSeekerTest {
  @Test
  void ignoresAProviderForALaterVersionOfJava(@TempDir Path directory) throws IOException {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(DataSeeker.class.getName()), "Provider\n");
    Files.write(
        directory.resolve("Provider.class"), HexFormat.of().parseHex("cafebabe000003e70001"));
    try (var loader =
        new URLClassLoader(new URL[] {directory.toUri().toURL()}, getClass().getClassLoader())) {
      assertThat(InstalledSeeker.loadSeeker(loader)).isSameAs(DataSeeker.NONE);
    }
  }
}
