package io.spatefs.platform.local;

import io.spatefs.protocol.config.PrivateFiles;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The configuration and credentials in a cluster's directory. */
public record ClusterFiles(Path directory) {
  private static final String SECRET_FILE_NAME = "cluster.secret";
  private static final String TOKEN_FILE_NAME = "superuser.token";
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(3650);

  /** The value of a JDBC URL's {@code password} or {@code sslpassword}, in properties syntax. */
  private static final Pattern URL_PASSWORD =
      Pattern.compile("(?<=password\\\\?=)(\\\\\\R\\h*|[^&\\s])+");

  /** Returns the servers' configuration. */
  public Path getServerConfig() {
    return directory.resolve("cluster.properties");
  }

  /** Returns the operator's configuration, with which every command works. */
  public Path getClientConfig() {
    return directory.resolve("client.properties");
  }

  /** Writes new credentials and both configuration files. Never replaces a cluster's files. */
  public void createFiles(Map<Setting, String> values) throws IOException {
    for (Path file : listFiles()) {
      if (Files.exists(file)) {
        throw new IOException(file + " already exists; choose another directory");
      }
    }
    Files.createDirectories(directory);
    Map<Setting, String> allValues = new TreeMap<>(values);
    allValues.putIfAbsent(Setting.TRASH_ENABLED, "true");
    if (allValues.putIfAbsent(Setting.SECRET_FILE, SECRET_FILE_NAME) == null) {
      ClusterSecret.generate().write(directory.resolve(SECRET_FILE_NAME));
    }
    String text =
        replaceValues(
            "# Servers read this file when they start; see docs/configuration.md.\n", allValues);
    writeConfig(text);
    ClusterSecret secret =
        ClusterSecret.read(Settings.load(getServerConfig()).getPath(Setting.SECRET_FILE));
    secret
        .issueToken("root", List.of(), true, TOKEN_LIFETIME)
        .write(directory.resolve(TOKEN_FILE_NAME));
    secret
        .issueMountToken("mount", true, TOKEN_LIFETIME)
        .write(directory.resolve(Token.MOUNT_FILE_NAME));
  }

  /** Returns the files that {@link #createFiles} writes. */
  List<Path> listFiles() {
    return List.of(
        getServerConfig(),
        getClientConfig(),
        directory.resolve(SECRET_FILE_NAME),
        directory.resolve(TOKEN_FILE_NAME),
        directory.resolve(Token.MOUNT_FILE_NAME));
  }

  /**
   * Makes {@code text} the servers' configuration, and derives the operator's from it. Other users
   * may read the operator's, so it omits the passwords of {@code store.postgres.urls}.
   */
  void writeConfig(String text) throws IOException {
    String publicText = URL_PASSWORD.matcher(text).replaceAll("");
    if (!publicText.equals(text)) {
      PrivateFiles.createFile(getTemporaryFile(getServerConfig()));
    }
    writeAtomically(getServerConfig(), text);
    writeAtomically(
        getClientConfig(), replaceValues(publicText, Map.of(Setting.TOKEN_FILE, TOKEN_FILE_NAME)));
  }

  /** Returns {@code text} with the new {@code values}, and all other lines as they were. */
  static String replaceValues(String text, Map<Setting, String> values) {
    List<String> lines = new ArrayList<>(text.lines().toList());
    values.forEach(
        (setting, value) -> {
          String assignment = "\\s*" + Pattern.quote(setting.getKey()) + "[\\s=:].*[^\\\\]";
          lines.removeIf(line -> line.matches(assignment));
          lines.add(
              setting.getKey()
                  + "="
                  + value.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r"));
        });
    return String.join("\n", lines) + "\n";
  }

  private static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  private static void writeAtomically(Path file, String text) throws IOException {
    Path temporaryFile = getTemporaryFile(file);
    Files.writeString(
        temporaryFile,
        text,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
