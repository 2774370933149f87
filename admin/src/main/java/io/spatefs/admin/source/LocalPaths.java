package io.spatefs.admin.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.Arrays;

/** Recovers the bytes of a path, which {@link Path#toString} replaces if it cannot decode them. */
final class LocalPaths {
  private static final Path ROOT = Path.of("/");

  private LocalPaths() {}

  static byte[] getBytes(Path path) {
    String text = path.toString();
    if (text.chars().allMatch(character -> character < 0x80 && character != '?')) {
      return text.getBytes(ISO_8859_1);
    }
    // A URI has the exact bytes, but is absolute, and ends with a slash if it names a directory.
    String uriPath = ROOT.resolve(path).toUri().getRawPath();
    byte[] bytes = URLDecoder.decode(uriPath.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1);
    int addedSlashCount = uriPath.endsWith("/") && !text.endsWith("/") ? 1 : 0;
    return Arrays.copyOfRange(bytes, path.isAbsolute() ? 0 : 1, bytes.length - addedSlashCount);
  }
}
