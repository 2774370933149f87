package io.spatefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.SetAttributesRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExplicitMtimeTest {
  @ParameterizedTest
  @CsvSource({"150, 7", "250, 250"})
  void survivesPublicationOfEarlierWriteOnly(long writeMicros, long expectedMtimeMicros) {
    Principal owner = new Principal("alice", List.of(), false, false);
    EntryRow.Builder open = EntryRow.newBuilder().setType(EntryType.FILE).setCtimeMicros(100);
    open.getContentBuilder().addWritersBuilder();
    SetAttributesRequest utime = SetAttributesRequest.newBuilder().setMtimeMicros(7).build();
    EntryRow.Builder file = AttributeRules.applyChanges(open.build(), utime, owner, 200);

    AttributeRules.recordWrite(
        file, ContentEdit.newBuilder().setWriteTimeMicros(writeMicros).build(), owner, 300);

    assertThat(file.getMtimeMicros()).isEqualTo(expectedMtimeMicros);
    assertThat(file.getCtimeMicros()).isGreaterThan(200);
  }
}
