package io.spatefs.cli.status;

import io.spatefs.cli.Terminal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Aligned columns for a terminal. */
final class TextTable<T> {
  private final Map<String, Function<T, Object>> columns = new LinkedHashMap<>();

  TextTable<T> addColumn(String heading, Function<T, Object> cell) {
    columns.put(heading, cell);
    return this;
  }

  /** Returns a blank line and the table of the first {@code maxRowCount} rows, if there are any. */
  String formatRows(List<T> rows, int maxRowCount) {
    if (rows.isEmpty()) {
      return "";
    }
    List<T> shownRows = rows.stream().limit(maxRowCount).toList();
    List<StringBuilder> lines =
        Stream.generate(StringBuilder::new).limit(shownRows.size() + 1L).toList();
    columns.forEach(
        (heading, cell) -> {
          List<String> cells =
              Stream.concat(
                      Stream.of(heading),
                      shownRows.stream()
                          .map(
                              row -> Terminal.replaceControlCharacters(cell.apply(row).toString())))
                  .toList();
          int width = cells.stream().mapToInt(String::length).max().orElseThrow() + 2;
          for (int index = 0; index < cells.size(); index++) {
            lines
                .get(index)
                .append(cells.get(index))
                .repeat(' ', width - cells.get(index).length());
          }
        });
    int hiddenCount = rows.size() - shownRows.size();
    return lines.stream()
        .map(line -> line.toString().stripTrailing())
        .collect(
            Collectors.joining(
                "\n", "\n\n", hiddenCount == 0 ? "" : "\n(" + hiddenCount + " more)"));
  }
}
