package io.spatefs.s3;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a bucket.
 *
 * @param prefix empty, or ends with a slash
 * @param timeout of one attempt, beyond the time for its bytes
 * @param deadline after which a request is not repeated
 */
record BucketOptions(
    String bucket, String prefix, @Nullable URI endpoint, Duration timeout, Duration deadline) {
  /** Servers and proxies normalize or decode other prefixes in different ways. */
  private static final Pattern URL =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=+-][\\w.=+-]*){0,32})/?");

  private static final int MAX_PORT = 65_535;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  static BucketOptions fromSettings(Settings settings) {
    Matcher url = URL.matcher(settings.getString(Setting.CONTENT_URL));
    if (!url.matches()) {
      throw createError(
          settings,
          Setting.CONTENT_URL,
          "s3://BUCKET/PREFIX, with a prefix of letters, digits and the characters / _ . = + -");
    }
    URI endpoint = settings.isSet(Setting.CONTENT_S3_ENDPOINT) ? parseEndpoint(settings) : null;
    Duration timeout = settings.getDuration(Setting.CONTENT_S3_TIMEOUT);
    if (timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw createError(settings, Setting.CONTENT_S3_TIMEOUT, "1ms to 1d");
    }
    return new BucketOptions(
        url.group(1),
        url.group(2).isEmpty() ? "" : url.group(2).substring(1) + "/",
        endpoint,
        timeout,
        settings.getDuration(Setting.CLIENT_DEADLINE));
  }

  /** Returns the URL without a trailing slash. */
  String formatUrl() {
    String url = "s3://" + bucket + "/" + prefix;
    return url.substring(0, url.length() - 1);
  }

  private static URI parseEndpoint(Settings settings) {
    String text = settings.getString(Setting.CONTENT_S3_ENDPOINT);
    try {
      URI endpoint = new URI(text);
      if (text.matches("https?://[^/@?#]+/?")
          && endpoint.getHost() != null
          && endpoint.getPort() <= MAX_PORT) {
        return endpoint;
      }
    } catch (URISyntaxException e) {
      // Reported below.
    }
    throw createError(settings, Setting.CONTENT_S3_ENDPOINT, "http[s]://HOST[:PORT]");
  }

  private static ConfigurationException createError(
      Settings settings, Setting setting, String expected) {
    return new ConfigurationException(
        "%s is '%s'; expected %s"
            .formatted(setting.getKey(), settings.getString(setting), expected));
  }
}
