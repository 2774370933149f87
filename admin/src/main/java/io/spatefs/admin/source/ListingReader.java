package io.spatefs.admin.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.EntryTypes;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.Timestamps;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the tab-separated listing that docs/import.md describes. */
public final class ListingReader implements EntryReader {
  private record Column(String name, Pattern pattern, String expected) {
    Column(String name, String regex, String expected) {
      this(name, Pattern.compile(regex), expected);
    }
  }

  private static final List<Column> COLUMNS =
      List.of(
          new Column("type", "[fdlbcps]", "f, d, l, p or s"),
          new Column("mode", "0?[0-7]{1,4}", "octal permission bits"),
          new Column("owner", "\\P{Cc}{1,63}", "1 to 63 characters"),
          new Column("group", "\\P{Cc}{1,63}", "1 to 63 characters"),
          new Column("size", "\\d{1,18}", "a number of bytes"),
          new Column("mtime", "-?\\d{1,11}(\\.\\d{1,12})?", "seconds since 1970"));
  private static final int PATH_COLUMN = COLUMNS.size();

  static final String FORGERY_REMEDY =
      ", use the NUL-terminated format of docs/import.md or, if no name has a line break, pass --trust-lines";

  /** The types that a listing describes fully. It has no device numbers. */
  private static final Map<String, EntryType> TYPES =
      Map.of(
          "f", EntryType.FILE,
          "d", EntryType.DIRECTORY,
          "l", EntryType.SYMLINK,
          "p", EntryType.FIFO,
          "s", EntryType.SOCKET);

  private final Path file;
  private final @Nullable ListedFiles listedFiles;
  private final Consumer<String> warnings;
  private final LineEndingCheck lineEndings = new LineEndingCheck();
  private final boolean linesTrusted;
  private boolean mayHaveForgedLines;
  private boolean hasEntries;
  private boolean hasTop;

  /**
   * Without {@code listedFiles}, files have no contents and modes are taken as listed.
   *
   * @param linesTrusted whether no name in a text listing imitates further lines
   */
  public ListingReader(
      Path file,
      @Nullable ListedFiles listedFiles,
      boolean linesTrusted,
      Consumer<String> warnings) {
    this.linesTrusted = linesTrusted;
    this.file = file;
    this.listedFiles = listedFiles;
    this.warnings = warnings;
  }

  @Override
  public void readEntries(EntrySink sink) throws IOException {
    checkArgument(!Files.isDirectory(file), "%s is a directory; use --tree", file);
    try (InputStream stream = Files.newInputStream(file)) {
      ListingInput input = new ListingInput(stream);
      mayHaveForgedLines = !input.isNulTerminated() && !linesTrusted;
      checkArgument(
          !mayHaveForgedLines || listedFiles != null,
          "%s is a text listing, in which a name with a line break can imitate further entries; pass --source DIRECTORY%s",
          file,
          FORGERY_REMEDY);
      String unit = input.isNulTerminated() ? ", entry " : ", line ";
      for (long number = 1; ; number++) {
        String origin = file + unit + number;
        try {
          String token = input.readToken();
          if (token == null) {
            break;
          }
          String text = token.startsWith("\uFEFF") ? token.substring(1) : token;
          if (input.isNulTerminated()) {
            parseNulTerminated(text, input, origin, sink);
          } else {
            parseLine(text, input.isTerminated(), origin, sink);
          }
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(
              Problems.escapeControls(origin + ": " + e.getMessage()), e);
        }
      }
    }
    if (listedFiles != null) {
      if (hasEntries && !hasTop) {
        sink.addEntry(
            SpatePath.ROOT,
            listedFiles.completeEntry(SpatePath.ROOT, StagedTree.DEFAULT_TOP),
            "",
            "");
      }
      listedFiles.finishListing();
    }
  }

  private void parseNulTerminated(String text, ListingInput input, String origin, EntrySink sink)
      throws IOException {
    if (text.isBlank() && !input.isTerminated()) {
      return;
    }
    List<String> fields = Splitter.on('\t').limit(PATH_COLUMN + 1).splitToList(text);
    String target = input.readToken();
    if (fields.size() <= PATH_COLUMN || target == null || !input.isTerminated()) {
      throw new IllegalArgumentException(
          "expected six tab-terminated fields, then a path and a target that each end with NUL");
    }
    addEntry(fields, parseAttributes(fields, target), origin, sink);
  }

  private void parseLine(String text, boolean terminated, String origin, EntrySink sink)
      throws IOException {
    String line = text.endsWith("\r") ? text.substring(0, text.length() - 1) : text;
    String ending = text.substring(line.length()) + (terminated ? "\n" : "");
    if (line.isBlank()) {
      lineEndings.checkBlankLine(line);
      return;
    }
    List<String> fields = Splitter.on('\t').splitToList(line);
    checkArgument(
        fields.size() == PATH_COLUMN + 1 || fields.size() == PATH_COLUMN + 2,
        "found %s tab-separated fields; expected type, mode, owner, group, size, mtime, path and, for a link, target",
        fields.size());
    String path = fields.get(PATH_COLUMN);
    boolean hasTarget = fields.size() > PATH_COLUMN + 1;
    String target = hasTarget ? fields.getLast() : "";
    boolean link = fields.getFirst().strip().equals("l");
    EntryRow attributes = parseAttributes(fields, link ? target : target.strip());
    checkArgument(
        !isPadded(path)
            || (hasTarget
                && !isPadded(target)
                && fields.stream().limit(PATH_COLUMN).noneMatch(ListingReader::isPadded)),
        "the spaces around path '%s' are ambiguous; remove them, or end the path with a tab and pad no other field",
        path);
    checkArgument(
        !link || !isPadded(target), "the spaces around target '%s' are ambiguous", target);
    lineEndings.checkEntry(attributes, hasTarget, ending, origin);
    addEntry(fields, attributes, origin, sink);
  }

  private static boolean isPadded(String field) {
    return !field.equals(field.strip());
  }

  private static EntryRow parseAttributes(List<String> fields, String target) {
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
    // Before 1970, find prints negative seconds and a fraction that counts forward from them.
    BigDecimal seconds = new BigDecimal(values.get(5));
    Instant mtime =
        Instant.ofEpochSecond(
            seconds.longValue(),
            seconds.remainder(BigDecimal.ONE).abs().movePointRight(9).longValue());
    EntryType type = TYPES.getOrDefault(values.getFirst(), EntryType.CHARACTER_DEVICE);
    EntryRow.Builder attributes =
        EntryRow.newBuilder()
            .setType(type)
            .setMode(Integer.parseInt(values.get(1), 8))
            .setOwner(values.get(2))
            .setGroup(values.get(3))
            .setSymlinkTarget(target)
            .setCtimeMicros(Timestamps.toMicros(mtime));
    checkArgument(
        type == EntryType.SYMLINK || target.isEmpty(),
        "target is '%s', but the entry is not a link",
        target);
    if (type == EntryType.FILE || type == EntryType.SYMLINK) {
      attributes.setSize(Long.parseLong(values.get(4)));
    }
    return Timestamps.setTimes(attributes, mtime, mtime).build();
  }

  private void addEntry(List<String> fields, EntryRow attributes, String origin, EntrySink sink)
      throws IOException {
    if (EntryTypes.isDevice(attributes.getType())) {
      warnings.accept(origin + ": skipped a device, whose number only --tree can read");
      return;
    }
    String text = fields.get(PATH_COLUMN);
    SpatePath path =
        SpatePath.parse(
            "/" + (text.equals(".") || text.startsWith("./") ? text.substring(1) : text));
    hasEntries = true;
    hasTop |= path.isRoot();
    if (listedFiles == null) {
      sink.addEntry(path, attributes, origin, "");
      return;
    }
    // A forged line that passes this names an entry with a line of its own, and so appears twice.
    EntryRow listed = mayHaveForgedLines ? listedFiles.confirmEntry(path, attributes) : attributes;
    sink.addEntry(path, listedFiles.completeEntry(path, listed), origin, "");
  }
}
