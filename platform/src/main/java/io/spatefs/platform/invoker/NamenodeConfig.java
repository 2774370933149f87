package io.spatefs.platform.invoker;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * The namenodes' copy of an invoker's settings, which includes its {@code --set} overrides. Only
 * {@code store.addresses} follows the configuration file, because all store nodes can be replaced.
 */
final class NamenodeConfig {
  private final Path file;
  private final Supplier<Settings> reader;
  private Settings settings;

  /** Those with which the suspended instances were started or last ran. */
  private String storedAddresses;

  NamenodeConfig(Path file, Settings settings, Supplier<Settings> reader) {
    this.file = file;
    this.settings = settings;
    this.reader = reader;
    storedAddresses = settings.getString(Setting.STORE_ADDRESSES);
  }

  /** Keeps an earlier invoker's addresses, so that {@link #update} reports their change. */
  void write() throws IOException {
    try {
      if (Files.exists(file)) {
        storedAddresses = Settings.load(file).getString(Setting.STORE_ADDRESSES);
      }
    } catch (ConfigurationException e) {
      logFailure(e);
    }
    settings.with(Setting.STORE_ADDRESSES, storedAddresses).store(file);
  }

  /** Returns whether {@code store.addresses} has changed. */
  boolean update() throws IOException {
    try {
      settings =
          settings.with(Setting.STORE_ADDRESSES, reader.get().getString(Setting.STORE_ADDRESSES));
    } catch (ConfigurationException e) {
      logFailure(e);
    }
    String addresses = settings.getString(Setting.STORE_ADDRESSES);
    if (addresses.equals(storedAddresses)) {
      return false;
    }
    settings.store(file);
    storedAddresses = addresses;
    return true;
  }

  private static void logFailure(ConfigurationException failure) {
    LoggerFactory.getLogger(NamenodeConfig.class)
        .warn("Cannot reread store.addresses: {}", failure.getMessage());
  }
}
