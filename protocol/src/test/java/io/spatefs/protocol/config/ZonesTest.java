package io.spatefs.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZonesTest {
  private static Zones parseZones(String text) {
    return Zones.fromSettings(Settings.DEFAULTS.with(Setting.ZONES, text).validate());
  }

  @Test
  void addressTakesPrecedenceOverItsHost() {
    Zones zones = parseZones("meta1 = rack-1 , meta1:7001=rack-2,[::1]=rack-3");

    assertThat(List.of("meta1:7000", "meta1:7001", "[::1]:7003"))
        .map(zones::requireZone)
        .containsExactly("rack-1", "rack-2", "rack-3");
    assertThatThrownBy(() -> zones.requireZone("meta2:7000"))
        .hasMessageContaining("no entry for meta2:7000");
    assertThat(Zones.fromSettings(Settings.DEFAULTS).requireZone("meta2:7000")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a", "meta1=", "=a", "meta1=a,", "meta1=a b", "meta1:x=a", "meta1=a,meta1=b"})
  void malformedValueIsRefused(String text) {
    assertThatThrownBy(() -> parseZones(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("zones");
  }
}
