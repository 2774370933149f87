package io.spatefs.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Aligned columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  /** Keeps a name that a user chose from sending escape sequences to a terminal. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  public void addRow(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> replaceControlCharacters(cell.toString())).toList());
  }

  @Override
  public String toString() {
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int width = 0;
      for (List<String> row : rows) {
        width = Math.max(width, row.get(column).length());
      }
      format.append("%-").append(width + 2).append('s');
    }
    return rows.stream()
        .map(row -> format.toString().formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }
}
