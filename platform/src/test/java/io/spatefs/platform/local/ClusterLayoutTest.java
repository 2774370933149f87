package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.config.Setting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterLayoutTest {
  /** Without the reservation, 60 draws from 300 blocks repeat one in 99.8% of the runs. */
  @Test
  void clustersThatHaveNotStartedGetDistinctPorts() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      addresses.add(ClusterLayout.createLocalValues(null, 0).get(Setting.STORE_ADDRESSES));
    }
    assertThat(addresses).doesNotHaveDuplicates();
  }
}
