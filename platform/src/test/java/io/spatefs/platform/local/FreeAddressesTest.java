package io.spatefs.platform.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreeAddressesTest {
  @Test
  void portIsNotReturnedAgainBeforeItsServerBindsIt() {
    assertThat(Stream.generate(FreeAddresses::findLoopbackAddress).limit(500))
        .doesNotHaveDuplicates();
  }
}
