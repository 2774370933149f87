package io.spatefs.s3;

import static io.spatefs.testing.FaultProxy.Fault.EMPTY_REPLY;
import static io.spatefs.testing.FaultProxy.Fault.TRUNCATE_REPLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.client.content.ContentException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy can relay a reply's status 200, and then end the connection before the body. */
class IncompleteReplyTest extends BucketFixture {
  @ParameterizedTest
  @ValueSource(strings = {"[?]uploads", "partNumber=1", "^POST .*uploadId="})
  void stepOfAnUploadIsRepeated(String step) throws IOException {
    assertBlobIsStored(step, MULTIPART_BYTES);
  }

  @Test
  void smallBlobIsRepeated() throws IOException {
    assertBlobIsStored("^PUT .*" + BLOB_PATH, SMALL_BYTES);
  }

  @Test
  void listingIsRepeated() throws IOException {
    writeBlob(name, new byte[1]);
    proxy.injectFaults(request -> request.matches("list-type="), EMPTY_REPLY);

    assertThat(listBlobs()).containsExactly(name);
  }

  @Test
  void deletionIsRepeatedAndKeepsTheFirstIntent() throws IOException {
    writeBlob(name, new byte[1]);
    proxy.injectFaults(request -> request.matches("^POST .*[?]delete"), EMPTY_REPLY);

    store.beginDeletion().deleteBlobs(List.of(name));

    assertThat(listBlobs()).isEmpty();
    assertThat(listPaths(FencedDeleter.INTENT_PREFIX)).hasSize(1);
  }

  @Test
  void truncatedErrorIsRepeated() {
    proxy.injectFaults(request -> request.matches(BLOB_PATH), TRUNCATE_REPLY);

    assertThatThrownBy(() -> readBlob(name, 1)).isInstanceOf(ContentException.class);
    assertThat(proxy.findRequests(BLOB_PATH)).hasSize(2);
  }

  private void assertBlobIsStored(String failedRequest, int length) throws IOException {
    proxy.injectFaults(request -> request.matches(failedRequest), EMPTY_REPLY);
    byte[] bytes = createBytes(length, 1);

    writeBlob(name, bytes);

    assertThat(readBlob(name, length)).isEqualTo(bytes);
  }
}
