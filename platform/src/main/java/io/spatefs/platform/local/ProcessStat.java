package io.spatefs.platform.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The fields of a file such as /proc/PID/stat, from the third on. */
public record ProcessStat(List<String> fields) {
  private static final int FIRST_FIELD_NUMBER = 3;

  /** Returns nothing if the process or thread of {@code directory} is gone, or cannot be read. */
  public static Optional<ProcessStat> readStat(Path directory) {
    try {
      String line = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
      return Optional.of(
          new ProcessStat(List.of(line.substring(line.lastIndexOf(')') + 2).split(" "))));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** {@code number} is the field's number in proc(5). */
  public String getField(int number) {
    return fields.get(number - FIRST_FIELD_NUMBER);
  }
}
