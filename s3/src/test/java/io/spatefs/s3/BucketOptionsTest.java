package io.spatefs.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "s3://lab,'',s3://lab",
    "s3://lab/,'',s3://lab",
    "s3://lab/a.1/b_c/,a.1/b_c/,s3://lab/a.1/b_c"
  })
  void urlIsNormalized(String url, String expectedPrefix, String expectedUrl) {
    BucketOptions options =
        BucketOptions.fromSettings(Settings.DEFAULTS.with(Setting.CONTENT_URL, url));

    assertThat(options.bucket()).isEqualTo("lab");
    assertThat(options.prefix()).isEqualTo(expectedPrefix);
    assertThat(options.formatUrl()).isEqualTo(expectedUrl);
  }

  @ParameterizedTest
  @CsvSource({
    "content.url,/data",
    "content.url,s3a://lab/a",
    "content.url,s3://Lab",
    "content.url,s3://lab//a",
    "content.url,s3://lab/a/../b",
    "content.url,s3://lab/a b",
    "content.s3.endpoint,127.0.0.1:9000",
    "content.s3.endpoint,http://127.0.0.1:9000/lab",
    "content.s3.endpoint,http://127.0.0.1:99999",
    "content.s3.endpoint,http://[::::]",
    "content.s3.timeout,0s"
  })
  void invalidValueIsNamed(String key, String value) {
    Settings settings =
        Settings.DEFAULTS
            .with(Setting.CONTENT_URL, "s3://lab")
            .with(Settings.findSetting(key), value);

    assertThatThrownBy(() -> BucketOptions.fromSettings(settings))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith(key + " is '" + value + "'; expected");
  }
}
