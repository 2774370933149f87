package io.spatefs.protocol.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;

/** The values of {@code tls.mode}. */
enum TlsMode {
  /** TLS on every connection that leaves the machine. */
  REMOTE,
  ALWAYS,
  /**
   * Saves CPU, but exposes traffic to the network. For trusted networks; see journal/security.md.
   */
  OFF;

  boolean requiresTls(boolean sameMachine) {
    return this == ALWAYS || (this == REMOTE && !sameMachine);
  }

  boolean requiresTls(Channel socket) {
    return requiresTls(isSameMachine(socket));
  }

  static boolean isSameMachine(Channel socket) {
    return socket.remoteAddress() instanceof InetSocketAddress remote
        && socket.localAddress() instanceof InetSocketAddress local
        && (remote.getAddress().isLoopbackAddress()
            || remote.getAddress().equals(local.getAddress()));
  }
}
