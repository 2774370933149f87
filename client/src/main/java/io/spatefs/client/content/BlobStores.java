package io.spatefs.client.content;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Opens the blob store that the settings name. */
public final class BlobStores {
  /** Beside the client's jar. It is on no class path, so only its users pay for its many jars. */
  private static final String PROVIDER_DIRECTORY = "s3";

  private static @Nullable Provider provider;

  /** The service that opens a {@code content.url}. */
  public interface Provider {
    /** Sends no request. Throws {@link ConfigurationException} for an invalid setting. */
    ManagedBlobStore openStore(Settings settings);
  }

  private BlobStores() {}

  public static boolean isConfigured(Settings settings) {
    return settings.isSet(Setting.CONTENT_URL) || settings.isSet(Setting.CONTENT_DIRECTORY);
  }

  /** Opens {@code content.url} if that is set, and else {@code content.directory}. Does no I/O. */
  public static ManagedBlobStore openStore(Settings settings) {
    return settings.isSet(Setting.CONTENT_URL)
        ? loadProvider().openStore(settings)
        : new DirectoryBlobStore(settings);
  }

  private static synchronized Provider loadProvider() {
    if (provider == null) {
      provider =
          findProvider(BlobStores.class.getClassLoader())
              .or(() -> findProvider(createProviderLoader()))
              .orElseThrow(
                  () -> new ConfigurationException("content.url needs spate-s3 on the class path"));
    }
    return provider;
  }

  private static Optional<Provider> findProvider(ClassLoader loader) {
    return ServiceLoader.load(Provider.class, loader).findFirst();
  }

  private static ClassLoader createProviderLoader() {
    List<URL> jars = new ArrayList<>();
    CodeSource source = BlobStores.class.getProtectionDomain().getCodeSource();
    try {
      Path directory = Path.of(source.getLocation().toURI()).resolveSibling(PROVIDER_DIRECTORY);
      if (Files.isDirectory(directory)) {
        try (var files = Files.newDirectoryStream(directory, "*.jar")) {
          for (Path file : files) {
            jars.add(file.toUri().toURL());
          }
        }
      }
    } catch (IOException | URISyntaxException e) {
      throw new ConfigurationException("cannot load the jars for content.url: " + e);
    }
    return new URLClassLoader(jars.toArray(URL[]::new), BlobStores.class.getClassLoader());
  }
}
