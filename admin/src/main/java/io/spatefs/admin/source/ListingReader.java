package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads the tab-separated listing that docs/import.md describes. */
public final class ListingReader implements EntryReader {
  private record Column(String name, Pattern pattern, String expected) {
    Column(String name, String regex, String expected) {
      this(name, Pattern.compile(regex), expected);
    }
  }

  private static final List<Column> COLUMNS =
      List.of(
          new Column("type", "[fdlbcps]", "f, d or l"),
          new Column("mode", "0?[0-7]{1,4}", "octal permission bits"),
          new Column("owner", "\\P{Cc}{1,63}", "1 to 63 characters"),
          new Column("group", "\\P{Cc}{1,63}", "1 to 63 characters"),
          new Column("size", "\\d{1,18}", "a number of bytes"),
          new Column("mtime", "-?\\d{1,11}(\\.\\d{1,12})?", "seconds since 1970"));
  private static final int PATH_COLUMN = COLUMNS.size();

  private final Path file;
  private final Consumer<String> warnings;

  public ListingReader(Path file, Consumer<String> warnings) {
    this.file = file;
    this.warnings = warnings;
  }

  @Override
  public void readEntries(EntrySink sink) throws IOException {
    checkArgument(!Files.isDirectory(file), "%s is a directory; use --tree", file);
    // Lines are split as bytes and decoded one by one, so that invalid UTF-8 has a line number.
    try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      long lineNumber = 0;
      for (String rawLine = reader.readLine(); rawLine != null; rawLine = reader.readLine()) {
        String origin = file + ", line " + ++lineNumber;
        ByteString bytes = ByteString.copyFrom(rawLine, StandardCharsets.ISO_8859_1);
        String line = bytes.toStringUtf8();
        try {
          checkArgument(bytes.isValidUtf8(), "invalid UTF-8");
          parseLine(line.startsWith("\uFEFF") ? line.substring(1) : line, origin, sink);
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(origin + ": " + e.getMessage(), e);
        }
      }
    }
  }

  private void parseLine(String line, String origin, EntrySink sink) {
    if (line.isBlank()) {
      return;
    }
    List<String> fields = Splitter.on('\t').splitToList(line);
    checkArgument(
        fields.size() == PATH_COLUMN + 1 || fields.size() == PATH_COLUMN + 2,
        "found %s tab-separated fields; expected type, mode, owner, group, size, mtime, path and, for a link, target",
        fields.size());
    List<String> values = fields.subList(0, PATH_COLUMN).stream().map(String::strip).toList();
    for (int index = 0; index < PATH_COLUMN; index++) {
      Column column = COLUMNS.get(index);
      checkArgument(
          column.pattern.matcher(values.get(index)).matches(),
          "%s is '%s'; expected %s",
          column.name,
          values.get(index),
          column.expected);
    }
    String path = fields.get(PATH_COLUMN);
    boolean hasTarget = fields.size() > PATH_COLUMN + 1;
    String target = hasTarget ? fields.getLast() : "";
    checkArgument(
        path.equals(path.strip()) || (hasTarget && values.equals(fields.subList(0, PATH_COLUMN))),
        "the spaces around path '%s' are ambiguous; remove them, or end the path with a tab and pad no other field",
        path);
    long mtimeMicros = new BigDecimal(values.get(5)).movePointRight(6).longValue();
    Attributes.Builder attributes =
        Attributes.newBuilder()
            .setMode(Integer.parseInt(values.get(1), 8))
            .setOwner(values.get(2))
            .setGroup(values.get(3))
            .setMtimeMicros(mtimeMicros)
            .setCtimeMicros(mtimeMicros);
    switch (values.getFirst()) {
      case "f" -> attributes.setSize(Long.parseLong(values.get(4)));
      case "d" -> attributes.setType(EntryType.DIRECTORY);
      case "l" -> attributes.setType(EntryType.SYMLINK).setSymlinkTarget(target);
      default -> {
        warnings.accept(origin + ": skipped a device, pipe or socket");
        return;
      }
    }
    if (attributes.getType() == EntryType.SYMLINK) {
      checkArgument(
          target.equals(target.strip()), "the spaces around target '%s' are ambiguous", target);
    } else {
      checkArgument(target.isBlank(), "target is '%s', but the entry is not a link", target);
    }
    sink.addEntry(
        SpatePath.parse(
            "/" + (path.equals(".") || path.startsWith("./") ? path.substring(1) : path)),
        attributes.build(),
        origin);
  }
}
