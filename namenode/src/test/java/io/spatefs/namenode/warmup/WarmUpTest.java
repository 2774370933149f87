package io.spatefs.namenode.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.Status;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void everyOperationSucceeds() {
    assertThat(WarmUp.runOperations()).hasSize(55).containsOnly(Status.OK);
  }
}
