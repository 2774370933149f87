package io.spatefs.protocol.config;

/** A configuration that cannot be used. The message is meant for the operator. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }
}
