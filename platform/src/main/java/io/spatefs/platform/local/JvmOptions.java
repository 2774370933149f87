package io.spatefs.platform.local;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The build's copies of the files bin/*.jvm-options, which bin/spate reads too. */
public final class JvmOptions {
  private static final Path TRANSPARENT_HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage");

  private JvmOptions() {}

  /** Returns the options in bin/{@code name}.jvm-options. */
  public static List<String> readOptions(String name) {
    try {
      return Resources.readLines(
              Resources.getResource(JvmOptions.class, name + ".jvm-options"),
              StandardCharsets.UTF_8)
          .stream()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns no option if the kernel lacks transparent huge pages. */
  public static List<String> readHugePageOptions() {
    return Files.isDirectory(TRANSPARENT_HUGE_PAGES) ? readOptions("huge-pages") : List.of();
  }
}
