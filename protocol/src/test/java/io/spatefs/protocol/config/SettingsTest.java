package io.spatefs.protocol.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      value = {
        "client.deadline=999999d",
        "namenode.outcome.retention=0s",
        "coordinator.addresses=,",
        "coordinator.addresses=host:99999"
      })
  void valueOutOfRangeIsRefusedByName(String key, String value) {
    assertThatThrownBy(() -> Settings.DEFAULTS.with(Settings.findSetting(key), value).validate())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith(key + " is '" + value + "'");
  }
}
