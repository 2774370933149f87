package io.spatefs.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import org.junit.jupiter.api.Test;

/** A bulk-imported directory has no birth time, and reports its mtime until a child changes. */
class DirectoryTimesTest {
  private static final Attributes IMPORTED =
      Attributes.newBuilder()
          .setType(EntryType.DIRECTORY)
          .setMtimeMicros(9_000)
          .setMtimeExtraNanos(123)
          .setCtimeMicros(9_000)
          .build();

  @Test
  void keepsTheNanosecondsOfAnImportedMtime() {
    assertThat(DirectoryTimes.apply(IMPORTED, 9_000)).isEqualTo(IMPORTED);
  }

  @Test
  void anMtimeInTheFutureDoesNotBecomeTheCtime() {
    Attributes touched = IMPORTED.toBuilder().setCtimeMicros(100).setMtimeSetMicros(100).build();

    assertThat(DirectoryTimes.apply(touched, 9_000)).isEqualTo(touched);
  }

  @Test
  void aChildChangeReplacesACtimeThatWasImportedFromAFutureMtime() {
    assertThat(DirectoryTimes.apply(IMPORTED, 200).getCtimeMicros()).isEqualTo(200);
  }
}
