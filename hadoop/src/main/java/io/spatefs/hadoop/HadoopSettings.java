package io.spatefs.hadoop;

import io.spatefs.client.content.BlobStores;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.runtime.Principal;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;

/** Derives Spate's settings from a URI and a Hadoop configuration. */
final class HadoopSettings {
  private static final String PREFIX = "fs.spate.";
  private static final String CONFIG_KEY = PREFIX + "config";
  private static final List<Setting> LOCATION_SETTINGS =
      List.of(Setting.CONTENT_DIRECTORY, Setting.CONTENT_URL, Setting.CONTENT_S3_ENDPOINT);

  private HadoopSettings() {}

  /** The authority of {@code uri} is empty, the name of a cluster, or a coordinator's address. */
  static Settings load(URI uri, Configuration configuration) throws IOException {
    String authority = uri.getAuthority();
    boolean named = authority != null && uri.getPort() < 0;
    String key = named ? CONFIG_KEY + "." + authority : CONFIG_KEY;
    String file = configuration.getTrimmed(key, named ? null : System.getenv("SPATE_CONFIG"));
    Settings settings = file == null ? Settings.DEFAULTS : Settings.load(Path.of(file));
    boolean located = BlobStores.isConfigured(settings);
    for (Setting setting : Setting.values()) {
      String value = configuration.getTrimmed(PREFIX + setting.getKey());
      // These would make the name stand for another cluster.
      boolean fixed =
          named
              && (setting == Setting.COORDINATOR_ADDRESSES
                  || (LOCATION_SETTINGS.contains(setting) && located));
      if (value != null && !fixed) {
        settings = settings.with(setting, value);
      }
    }
    List<String> coordinators =
        settings.isSet(Setting.COORDINATOR_ADDRESSES)
            ? settings.getAddresses(Setting.COORDINATOR_ADDRESSES)
            : List.of();
    if (authority != null && !named && !coordinators.contains(authority)) {
      return settings.with(Setting.COORDINATOR_ADDRESSES, authority);
    }
    if (coordinators.isEmpty()) {
      throw new IOException(uri + " needs " + key + " to name a client.properties file");
    }
    return settings;
  }

  /** A service that impersonates a user would otherwise lend that user the rights of its token. */
  static void requireNoImpersonation(Principal tokenUser) throws IOException {
    UserGroupInformation user = UserGroupInformation.getCurrentUser();
    if (user.getRealUser() != null && !user.getShortUserName().equals(tokenUser.user())) {
      throw new AccessControlException(
          "cannot act as the proxy user %s with the token of %s; set %s%s to that user's token"
              .formatted(
                  user.getShortUserName(), tokenUser.user(), PREFIX, Setting.TOKEN_FILE.getKey()));
    }
  }
}
