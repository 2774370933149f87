package io.spatefs.platform.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Addresses for the private servers of a measurement or a training run. */
public final class FreeAddresses {
  private FreeAddresses() {}

  /**
   * Returns a loopback {@code host:port} that a server can bind. The port is left in TIME_WAIT, so
   * that for a minute the kernel gives it to no other socket.
   */
  public static String findLoopbackAddress() {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket _ = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      listener.accept().close();
      return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
