package io.spatefs.protocol.transport;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Wraps an EC key in the smallest self-signed certificate of RFC 5280. The JDK has no API for this,
 * and a PKI library would add its class loading to the start of every namenode.
 */
final class EphemeralCertificate {
  private static final int BIT_STRING_TAG = 0x03;
  private static final int SEQUENCE_TAG = 0x30;
  private static final byte[] SERIAL_NUMBER = HexFormat.of().parseHex("020101");
  private static final byte[] ECDSA_WITH_SHA256 =
      HexFormat.of().parseHex("300a06082a8648ce3d040302");

  /** {@code CN=spate}. */
  private static final byte[] NAME =
      HexFormat.of().parseHex("3010310e300c06035504030c057370617465");

  private static final byte[] NOT_BEFORE =
      encodeValue(0x17, "700101000000Z".getBytes(StandardCharsets.US_ASCII));
  private static final byte[] NOT_AFTER =
      encodeValue(0x18, "99991231235959Z".getBytes(StandardCharsets.US_ASCII));

  private EphemeralCertificate() {}

  static X509Certificate create(KeyPair keys) throws GeneralSecurityException {
    byte[] validity = encodeValue(SEQUENCE_TAG, NOT_BEFORE, NOT_AFTER);
    byte[] body =
        encodeValue(
            SEQUENCE_TAG,
            SERIAL_NUMBER,
            ECDSA_WITH_SHA256,
            NAME,
            validity,
            NAME,
            keys.getPublic().getEncoded());
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(keys.getPrivate());
    signer.update(body);
    byte[] signature = encodeValue(BIT_STRING_TAG, new byte[] {0}, signer.sign());
    var encoded =
        new ByteArrayInputStream(encodeValue(SEQUENCE_TAG, body, ECDSA_WITH_SHA256, signature));
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded);
  }

  /** Encodes a DER value of less than 64 KiB. */
  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    var output = new ByteArrayOutputStream();
    output.write(tag);
    if (length > 0xff) {
      output.write(0x82);
      output.write(length >> 8);
    } else if (length > 0x7f) {
      output.write(0x81);
    }
    output.write(length);
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
