package io.spatefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ChunkSplitterTest {
  /** The server waits on the socket unless the next request shows as available. */
  @Test
  void reportsTheBytesOfAPipelinedRequest() throws IOException {
    String body = "3\r\nabc\r\n0\r\n\r\n";
    var splitter =
        new ChunkSplitter(
            new ByteArrayInputStream((body + "GET").getBytes(StandardCharsets.US_ASCII)));
    splitter.skipNBytes(body.length());
    assertThat(splitter.available()).isEqualTo(3);
  }
}
