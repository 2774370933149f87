package io.spatefs.platform.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Addresses for the private servers of a measurement or a training run. */
public final class FreeAddresses {
  private FreeAddresses() {}

  /** Returns a loopback {@code host:port} that was unbound during the call. */
  public static String findLoopbackAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getInetAddress().getHostAddress() + ":" + socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
