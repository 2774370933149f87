package io.spatefs.platform.invoker;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ports of one invoker's instances. */
final class PortRange {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,5})\\s*-\\s*(\\d{1,5})");
  private static final int DEFAULT_SIZE = 1_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 100;
  private static final int MAX_PORT = 65_535;

  private final String host;
  private final String bindHost;
  private final int firstPort;
  private final int lastPort;
  private int nextOffset;

  PortRange(Settings settings, String invokerAddress) {
    int separatorIndex = invokerAddress.lastIndexOf(':');
    host = invokerAddress.substring(0, separatorIndex);
    bindHost = settings.isSet(Setting.BIND_HOST) ? settings.getString(Setting.BIND_HOST) : host;
    int invokerPort = Integer.parseInt(invokerAddress.substring(separatorIndex + 1));
    String text =
        settings.isSet(Setting.INVOKER_PORT_RANGE)
            ? settings.getString(Setting.INVOKER_PORT_RANGE)
            : (invokerPort + 1) + "-" + Math.min(MAX_PORT, invokerPort + DEFAULT_SIZE);
    Matcher matcher = FORMAT.matcher(text);
    firstPort = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
    lastPort = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (firstPort < 1 || firstPort > lastPort || lastPort > MAX_PORT) {
      throw new ConfigurationException(
          Setting.INVOKER_PORT_RANGE.getKey()
              + " is '"
              + text
              + "'; expected FIRST-LAST with 1 <= FIRST <= LAST <= "
              + MAX_PORT);
    }
  }

  int getSize() {
    return lastPort - firstPort + 1;
  }

  String formatAddress(int port) {
    return host + ":" + port;
  }

  /**
   * Returns a port that is neither reserved nor bound. Ports rotate, so that messages for an exited
   * instance are refused rather than delivered to its replacement.
   */
  int findFreePort(IntPredicate reserved) throws IOException {
    for (int attempt = 0; attempt < getSize(); attempt++) {
      int port = firstPort + nextOffset;
      nextOffset = (nextOffset + 1) % getSize();
      if (!reserved.test(port) && isBindable(port)) {
        return port;
      }
    }
    throw new IOException("every port from " + firstPort + " to " + lastPort + " is in use");
  }

  /** Connects rather than binds, because a bind could make the instance's own fail. */
  boolean isListening(int port) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(bindHost, port), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean isBindable(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(bindHost, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
