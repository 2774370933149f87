package io.spatefs.store.postgres;

import com.google.protobuf.ByteString;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Rows that a statement receives as one array parameter per column, for {@code unnest}. */
final class ArrayColumns {
  static final String INTEGER = "integer";
  static final String BYTES = "bytea";

  private final List<String> columnTypes;
  private final List<Object[]> rows = new ArrayList<>();

  ArrayColumns(String... columnTypes) {
    this.columnTypes = List.of(columnTypes);
  }

  /** Each value is an {@link Integer} or a {@link ByteString}. */
  void addRow(Object... values) {
    rows.add(values);
  }

  /** Binds the columns of {@code tables} to consecutive parameters. */
  static void bindColumns(PreparedStatement statement, ArrayColumns... tables) throws SQLException {
    Connection connection = statement.getConnection();
    int parameterIndex = 0;
    for (ArrayColumns table : tables) {
      for (int column = 0; column < table.columnTypes.size(); column++) {
        statement.setArray(
            ++parameterIndex,
            connection.createArrayOf(table.columnTypes.get(column), table.collectColumn(column)));
      }
    }
  }

  private Object[] collectColumn(int column) {
    return columnTypes.get(column).equals(INTEGER)
        ? rows.stream().map(row -> (Integer) row[column]).toArray(Integer[]::new)
        : rows.stream().map(row -> ((ByteString) row[column]).toByteArray()).toArray(byte[][]::new);
  }
}
