package io.spatefs.gateway;

import com.sun.net.httpserver.HttpExchange;
import java.io.FilterInputStream;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.ProtocolException;

/**
 * Corrects the JDK's server where it takes an incomplete request for a complete one. That needs its
 * private streams, for which the launcher opens {@code java.io} and {@code sun.net.httpserver}.
 */
final class ServerStreams {
  private ServerStreams() {}

  /** Must precede any read of the body. */
  static void checkFraming(HttpExchange exchange) throws ProtocolException {
    try {
      Field source = openField(FilterInputStream.class, "in");
      InputStream decoder = exchange.getRequestBody();
      InputStream connection = (InputStream) source.get(decoder);
      // Only a connection without TLS is buffered.
      Object socket = connection instanceof FilterInputStream ? source.get(connection) : connection;
      // The parser ends the headers at the end of the stream, so a length or a key may be missing.
      if (openField(socket.getClass(), "eof").getBoolean(socket)) {
        throw new ProtocolException("the connection ended within the request's headers");
      }
      if (exchange.getRequestHeaders().containsKey("Transfer-Encoding")) {
        source.set(decoder, new ChunkSplitter(connection));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the streams of this JDK's HTTP server are not accessible", e);
    }
  }

  private static Field openField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
