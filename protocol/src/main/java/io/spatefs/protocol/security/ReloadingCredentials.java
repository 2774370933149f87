package io.spatefs.protocol.security;

import io.spatefs.protocol.config.ConfigurationException;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Credentials that follow their file, so that rotation and revocation need no restart. */
public final class ReloadingCredentials implements Supplier<Credentials> {
  private final Supplier<Credentials> reader;
  private volatile Credentials current;
  private boolean failing;

  /** Calls {@code reader} now, and at each {@link #reload}. */
  public ReloadingCredentials(Supplier<Credentials> reader) {
    this.reader = reader;
    this.current = reader.get();
  }

  /** Blocks on the file. If it is unusable, the previous credentials stay in effect. */
  public synchronized void reload() {
    try {
      current = reader.get();
      failing = false;
    } catch (ConfigurationException e) {
      if (!failing) {
        LoggerFactory.getLogger(ReloadingCredentials.class)
            .warn("Keeping the previous credentials: {}", e.getMessage());
      }
      failing = true;
    }
  }

  @Override
  public Credentials get() {
    return current;
  }
}
