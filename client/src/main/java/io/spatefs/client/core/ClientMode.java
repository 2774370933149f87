package io.spatefs.client.core;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;

/** How a session reaches the owner of a partition. */
public enum ClientMode {
  /**
   * By the routing table, on connections that all direct sessions of a {@link ClientCore} share.
   */
  DIRECT,
  /** Through any namenode, which relays, on about two connections of the session's own. */
  LIGHT;

  /** Returns the value of {@code client.mode}. */
  public static ClientMode getConfigured(Settings settings) {
    return settings.getEnum(Setting.CLIENT_MODE, ClientMode.class);
  }
}
