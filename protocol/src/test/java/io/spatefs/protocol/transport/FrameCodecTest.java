package io.spatefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.Unpooled;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.Envelope;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares the codec with the generated parser, on messages drawn from the schema's descriptors.
 */
class FrameCodecTest {
  private static final int CASE_COUNT = 3_000;

  private final FrameCodec codec = new FrameCodec();
  private final Random random = new Random(1);

  @Test
  void decodesEveryFieldAndRetainsNoneOfAnEarlierFrame() throws IOException {
    for (int index = 0; index < CASE_COUNT; index++) {
      Envelope expected = generateEnvelope();
      Envelope actual = decodePayload(expected.toByteArray());
      decodePayload(generateEnvelope().toByteArray());
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void agreesWithTheParserOnConcatenatedTruncatedAndCorruptPayloads() throws IOException {
    for (int index = 0; index < CASE_COUNT; index++) {
      ByteString encoded = generateEnvelope().toByteString();
      assertAgreement(encoded.concat(generateEnvelope().toByteString()).toByteArray());
      byte[] payload = encoded.toByteArray();
      assertAgreement(Arrays.copyOf(payload, random.nextInt(payload.length)));
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();
      assertAgreement(payload);
    }
  }

  private void assertAgreement(byte[] payload) throws IOException {
    Envelope expected;
    try {
      expected = Envelope.parseFrom(payload);
    } catch (IOException e) {
      assertThatIOException().isThrownBy(() -> decodePayload(payload));
      return;
    }
    assertThat(decodePayload(payload)).isEqualTo(expected);
  }

  private Envelope decodePayload(byte[] payload) throws IOException {
    return codec.decodeEnvelope(
        Unpooled.buffer().writeInt(payload.length).writeBytes(payload), payload.length);
  }

  private Envelope generateEnvelope() {
    Envelope.Builder envelope = setRandomFields(Envelope.newBuilder(), 2).setCallId(1);
    return switch (random.nextInt(3)) {
      case 0 -> envelope.setClientRequest(setRandomFields(ClientRequest.newBuilder(), 2)).build();
      case 1 -> envelope.setClientReply(setRandomFields(ClientReply.newBuilder(), 2)).build();
      default -> envelope.build();
    };
  }

  private <B extends Message.Builder> B setRandomFields(B builder, int maxDepth) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      while (maxDepth >= 0 && !field.isMapField() && random.nextInt(4) == 0) {
        Object value = generateValue(builder, field, maxDepth);
        if (field.isRepeated()) {
          builder.addRepeatedField(field, value);
        } else {
          builder.setField(field, value);
        }
      }
    }
    return builder;
  }

  private Object generateValue(Message.Builder builder, FieldDescriptor field, int maxDepth) {
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (field.getJavaType()) {
      case INT -> (int) bits;
      case LONG -> bits;
      case FLOAT -> (float) bits;
      case DOUBLE -> (double) bits;
      case BOOLEAN -> bits < 0;
      case STRING -> Long.toString(bits);
      case BYTE_STRING -> ByteString.copyFromUtf8(Long.toString(bits));
      case ENUM -> {
        var values = field.getEnumType().getValues();
        yield values.get(random.nextInt(values.size()));
      }
      case MESSAGE -> setRandomFields(builder.newBuilderForField(field), maxDepth - 1).build();
    };
  }
}
