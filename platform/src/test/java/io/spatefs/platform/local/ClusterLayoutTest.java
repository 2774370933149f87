package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterLayoutTest {
  /** The store of FormatVersion4Test cannot change its ports. */
  private static final int MAX_FIXTURE_PORT = 16_902;

  /** Without the reservation, 60 draws from 250 blocks repeat one in 99.9% of the runs. */
  @Test
  void clustersThatHaveNotStartedGetDistinctPortsAboveThoseOfFixtures() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      addresses.add(ClusterLayout.createLocalValues(null, 0).get(Setting.STORE_ADDRESSES));
    }
    assertThat(addresses)
        .doesNotHaveDuplicates()
        .allMatch(address -> Integer.parseInt(address.split("[:,]")[1]) > MAX_FIXTURE_PORT);
  }
}
