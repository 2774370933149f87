package io.spatefs.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The mounts that this process sees. Reading them sends no request to any file system. */
public final class MountTable {
  private static final Path FILE = Path.of("/proc/self/mountinfo");
  private static final Pattern LINE =
      Pattern.compile("(?m)^(\\S+) (\\S+) (\\S+) (\\S+) (\\S+) (\\S+).* - (\\S+) (\\S*) ");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** {@code root} is the directory of the file system that a bind mount shows, or "/". */
  public record Entry(
      String id,
      String parentId,
      String device,
      String root,
      String mountPoint,
      boolean readOnly,
      String type,
      String source) {
    public boolean isSpate() {
      return type.equals("fuse.spate");
    }
  }

  private MountTable() {}

  /** Returns no entries on a system without /proc. */
  public static List<Entry> readEntries() throws IOException {
    return parse(
        Files.exists(FILE) ? new String(Files.readAllBytes(FILE), StandardCharsets.UTF_8) : "");
  }

  /** Returns the mount that {@code mountPoint}, a canonical path, leads to. */
  public static Optional<Entry> findTopmostEntry(Path mountPoint) throws IOException {
    List<Entry> stack =
        readEntries().stream()
            .filter(mount -> mount.mountPoint().equals(mountPoint.toString()))
            .toList();
    return stack.stream()
        .filter(lower -> stack.stream().noneMatch(upper -> upper.parentId().equals(lower.id())))
        .reduce((earlier, later) -> later);
  }

  static List<Entry> parse(String table) {
    return LINE.matcher(table)
        .results()
        .map(
            line ->
                new Entry(
                    line.group(1),
                    line.group(2),
                    line.group(3),
                    unescapeField(line.group(4)),
                    unescapeField(line.group(5)),
                    line.group(6).startsWith("ro"),
                    line.group(7),
                    unescapeField(line.group(8))))
        .toList();
  }

  private static String unescapeField(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
