package io.spatefs.cli;

import com.google.common.net.HostAndPort;
import io.spatefs.admin.source.UserSourceOpener;
import io.spatefs.gateway.Gateway;
import io.spatefs.protocol.config.ConfigOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.concurrent.Callable;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spate gateway}. */
@Command(name = "gateway", description = "Serves WebHDFS until it is interrupted.")
final class GatewayCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 9870;

  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Port 0 picks a free one. Default: ${DEFAULT-VALUE}.")
  String listenAddress = "127.0.0.1:" + DEFAULT_PORT;

  @Option(
      names = "--key-store",
      paramLabel = "FILE",
      description =
          "Serves HTTPS with this PKCS #12 file. Its password is SPATE_KEY_STORE_PASSWORD.")
  @Nullable Path keyStoreFile;

  @Option(
      names = "--allow-http",
      description = "Serves plain HTTP beyond loopback, for a proxy that ends TLS.")
  boolean allowHttp;

  @Option(
      names = "--redirect-to-http",
      description = "With --allow-http: clients use plain HTTP too, which exposes tokens and data.")
  boolean redirectToHttp;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostAndPort address = HostAndPort.fromString(listenAddress).withDefaultPort(DEFAULT_PORT);
    // The JDK would read a bare number as an IPv4 address, and 0 as every interface.
    if (address.getHost().matches("\\d*")) {
      throw new IllegalArgumentException("--listen is '" + listenAddress + "'; expected HOST:PORT");
    }
    var socketAddress =
        new InetSocketAddress(InetAddress.getByName(address.getHost()), address.getPort());
    if (keyStoreFile == null && !allowHttp && !socketAddress.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "--listen is '"
              + listenAddress
              + "', where plain HTTP would expose tokens; pass --key-store, or --allow-http behind a TLS proxy");
    }
    SSLContext tlsContext = keyStoreFile == null ? null : loadTlsContext(keyStoreFile);
    String clientScheme = tlsContext != null || (allowHttp && !redirectToHttp) ? "https" : "http";
    try (Gateway gateway =
        new Gateway(
            config.loadSettings(),
            socketAddress,
            tlsContext,
            clientScheme,
            UserSourceOpener::new)) {
      System.out.println(
          "serving "
              + (tlsContext == null ? "http://" : "https://")
              + HostAndPort.fromParts(address.getHost(), gateway.getPort())
              + "/webhdfs/v1");
      Thread.currentThread().join();
    }
    return 0;
  }

  private static SSLContext loadTlsContext(Path file) throws IOException {
    char[] password = System.getenv().getOrDefault("SPATE_KEY_STORE_PASSWORD", "").toCharArray();
    try {
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(KeyStore.getInstance(file.toFile(), password), password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the key store " + file + ": " + e.getMessage(), e);
    }
  }
}
