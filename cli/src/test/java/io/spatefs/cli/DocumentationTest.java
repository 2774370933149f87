package io.spatefs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the reference pages in step with the code. */
class DocumentationTest {
  private static final Path DOCS = Path.of("..", "docs");
  private static final String TABLE_HEADING = "| Key | Default | Meaning |\n|---|---|---|\n";

  @Test
  void configurationPageEndsWithEverySetting() throws IOException {
    Path page = DOCS.resolve("configuration.md");
    String text = Files.readString(page);
    String expected =
        text.substring(0, text.indexOf(TABLE_HEADING))
            + TABLE_HEADING
            + Stream.of(Setting.values())
                .map(DocumentationTest::formatRow)
                .sorted()
                .collect(Collectors.joining());
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(page, expected);
    }
    assertThat(page)
        .as("to regenerate the table, run: ./mvnw -q -pl cli -am test -DupdateDocs")
        .hasContent(expected);
  }

  @Test
  void commandPageNamesEveryCommand() throws IOException {
    assertThat(Files.readString(DOCS.resolve("commands.md")))
        .contains(
            SpateCommand.createCommandLine().getSubcommands().keySet().stream()
                .map(name -> "`spate " + name)
                .toList());
  }

  private static String formatRow(Setting setting) {
    String defaultValue =
        setting.getDefaultValue() == null ? "none" : "`" + setting.getDefaultValue() + "`";
    return "| `%s` | %s | %s |\n"
        .formatted(setting.getKey(), defaultValue, setting.getDescription().replace("|", "\\|"));
  }
}
