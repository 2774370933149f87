package io.spatefs.protocol.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Immutable values of {@link Setting}s. Getters throw {@link ConfigurationException}. */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(new EnumMap<>(Setting.class), Path.of(""));

  /** Its nanoseconds fit in a long. */
  private static final Duration MAX_DURATION = Duration.ofDays(100_000);

  private static final int MAX_PORT = 65_535;
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})\\s*(ms|s|m|h|d)");
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "ms",
          ChronoUnit.MILLIS,
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS,
          "d",
          ChronoUnit.DAYS);

  private final EnumMap<Setting, String> values;
  private final Path baseDirectory;

  private Settings(EnumMap<Setting, String> values, Path baseDirectory) {
    this.values = values;
    this.baseDirectory = baseDirectory;
  }

  /** Reads a UTF-8 properties file. Its relative paths are resolved against its directory. */
  public static Settings load(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot read configuration file " + file + ": " + FileErrors.getReason(e));
    }
    EnumMap<Setting, String> values = new EnumMap<>(Setting.class);
    for (String key : properties.stringPropertyNames()) {
      values.put(findSetting(key), properties.getProperty(key).strip());
    }
    return new Settings(values, file.toAbsolutePath().resolveSibling(""));
  }

  public static Setting findSetting(String key) {
    return Arrays.stream(Setting.values())
        .filter(setting -> setting.getKey().equals(key))
        .findAny()
        .orElseThrow(() -> new ConfigurationException("unknown setting '" + key + "'"));
  }

  /**
   * Parses a duration such as {@code 250ms}, {@code 30s}, {@code 15m}, {@code 1h} or {@code 7d}.
   */
  public static Duration parseDuration(String name, String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw createError(name, text, "a duration such as 250ms, 30s, 15m, 1h or 7d");
    }
    return Duration.of(Long.parseLong(matcher.group(1)), UNITS.get(matcher.group(2)));
  }

  public Settings with(Setting setting, Object value) {
    EnumMap<Setting, String> copy = new EnumMap<>(values);
    copy.put(setting, value.toString());
    return new Settings(copy, baseDirectory);
  }

  public Settings withAll(Map<Setting, String> overrides) {
    EnumMap<Setting, String> copy = new EnumMap<>(values);
    copy.putAll(overrides);
    return new Settings(copy, baseDirectory);
  }

  /** Returns this if each value has the type of its default. Its reader checks the range. */
  public Settings validate() {
    for (Setting setting : values.keySet()) {
      String defaultValue = Objects.requireNonNullElse(setting.getDefaultValue(), "");
      if (DURATION.matcher(defaultValue).matches()) {
        getDuration(setting);
      } else if (defaultValue.matches("true|false")) {
        getBoolean(setting);
      } else if (defaultValue.matches("\\d+") && !getString(setting).matches("\\d+")) {
        throw createError(setting.getKey(), getString(setting), "a non-negative integer");
      } else if (setting.getKey().endsWith(".addresses")) {
        getAddresses(setting);
      } else if (setting == Setting.ZONES) {
        Zones.fromSettings(this);
      }
    }
    return this;
  }

  /** Returns whether {@code setting} was given a value explicitly. */
  public boolean isSet(Setting setting) {
    return values.containsKey(setting);
  }

  public String getString(Setting setting) {
    String value = values.getOrDefault(setting, setting.getDefaultValue());
    if (value == null || value.isEmpty()) {
      throw new ConfigurationException("setting " + setting.getKey() + " needs a value");
    }
    return value;
  }

  public int getInt(Setting setting, int min, int max) {
    String text = getString(setting);
    if (text.matches("-?\\d{1,18}") && Long.parseLong(text) >= min && Long.parseLong(text) <= max) {
      return Integer.parseInt(text);
    }
    throw createError(setting.getKey(), text, "an integer from " + min + " to " + max);
  }

  public boolean getBoolean(Setting setting) {
    String text = getString(setting);
    if (!text.matches("(?i)true|false")) {
      throw createError(setting.getKey(), text, "true or false");
    }
    return Boolean.parseBoolean(text);
  }

  /** Returns the constant of {@code type} that the value names, in any case. */
  public <E extends Enum<E>> E getEnum(Setting setting, Class<E> type) {
    String text = getString(setting);
    try {
      return Enum.valueOf(type, text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw createError(
          setting.getKey(),
          text,
          "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }
  }

  public Duration getDuration(Setting setting) {
    Duration duration = parseDuration(setting.getKey(), getString(setting));
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw createError(
          setting.getKey(), getString(setting), "at most " + MAX_DURATION.toDays() + "d");
    }
    if (duration.isZero() && setting == Setting.OUTCOME_RETENTION) {
      throw createError(setting.getKey(), getString(setting), "a positive duration");
    }
    return duration;
  }

  public Path getPath(Setting setting) {
    return baseDirectory.resolve(getString(setting));
  }

  /** Returns a comma-separated list of {@code host:port}. */
  public List<String> getAddresses(Setting setting) {
    List<String> addresses = List.of(getString(setting).split("\\s*,\\s*"));
    if (addresses.isEmpty()) {
      throw createError(setting.getKey(), getString(setting), "host:port");
    }
    for (String address : addresses) {
      if (!address.matches("[^\\s;]+:\\d{1,5}")) {
        throw createError(setting.getKey(), address, "host:port");
      }
      if (Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)) > MAX_PORT) {
        throw createError(setting.getKey(), address, "a port of at most " + MAX_PORT);
      }
    }
    return addresses;
  }

  /** Returns the address that the option {@code --index} selects from a list. */
  public String getAddress(Setting setting, int index) {
    List<String> addresses = getAddresses(setting);
    if (index < 0 || index >= addresses.size()) {
      String expected = "an index of " + setting.getKey() + ", from 0 to " + (addresses.size() - 1);
      throw createError("--index", Integer.toString(index), expected);
    }
    return addresses.get(index);
  }

  /**
   * Replaces {@code file} with the explicit values, readable by its owner only. Paths become
   * absolute.
   */
  public void store(Path file) throws IOException {
    Properties properties = new Properties();
    values.forEach(
        (setting, value) -> {
          boolean path = setting.getKey().matches(".*\\.(file|directory)") && !value.isEmpty();
          properties.setProperty(
              setting.getKey(), path ? getPath(setting).toAbsolutePath().toString() : value);
        });
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), null, null);
    try (Writer writer = Files.newBufferedWriter(temporaryFile)) {
      properties.store(writer, null);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings settings
        && values.equals(settings.values)
        && baseDirectory.equals(settings.baseDirectory);
  }

  @Override
  public int hashCode() {
    return Objects.hash(values, baseDirectory);
  }

  private static ConfigurationException createError(String name, String text, String expected) {
    return new ConfigurationException(name + " is '" + text + "'; expected " + expected);
  }
}
