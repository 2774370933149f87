package io.spatefs.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;

record WebHdfsDriver(String rootUrl, String token) implements NamespaceDriver {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public void writeFile(String path, byte[] content) throws IOException {
    assertThat(sendRequest("PUT", encodePath(path) + "?op=CREATE&data=true", null, content))
        .isEqualTo("201 ");
  }

  @Override
  public byte[] readFile(String path) throws IOException {
    try (InputStream body = fetchBody(path, "OPEN")) {
      return body.readAllBytes();
    }
  }

  @Override
  public long getSize(String path) throws IOException {
    return MAPPER
        .readTree(fetchBody(path, "GETFILESTATUS"))
        .requiredAt("/FileStatus/length")
        .asLong();
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    try (JsonParser parser = MAPPER.createParser(fetchBody(directory, "LISTSTATUS"))) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.VALUE_STRING) && parser.currentName().equals("pathSuffix")) {
          names.add(parser.getText());
        }
      }
    }
    return names;
  }

  @Override
  public void renameEntry(String source, String destination) throws IOException {
    assertThat(
            sendRequest(
                "PUT", encodePath(source) + "?op=RENAME&destination=" + encodePath(destination)))
        .isEqualTo("200 {\"boolean\":true}");
  }

  @Override
  public void deleteEntry(String path) throws IOException {
    assertThat(sendRequest("DELETE", encodePath(path) + "?op=DELETE"))
        .isEqualTo("200 {\"boolean\":true}");
  }

  String sendRequest(String method, String target) throws IOException {
    return sendRequest(method, target, null, new byte[0]);
  }

  /** Returns the status code, a space and the body. {@code idempotencyKey} may be null. */
  String sendRequest(String method, String target, String idempotencyKey, byte[] content)
      throws IOException {
    HttpURLConnection connection = openConnection(target);
    connection.setRequestMethod(method);
    if (idempotencyKey != null) {
      connection.setRequestProperty("Idempotency-Key", idempotencyKey);
    }
    if (content.length > 0) {
      connection.setDoOutput(true);
      connection.getOutputStream().write(content);
    }
    int statusCode = connection.getResponseCode();
    try (InputStream body =
        statusCode < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return statusCode + " " + new String(body.readAllBytes(), UTF_8);
    }
  }

  private InputStream fetchBody(String path, String operation) throws IOException {
    return openConnection(encodePath(path) + "?op=" + operation).getInputStream();
  }

  private HttpURLConnection openConnection(String target) throws IOException {
    var connection = (HttpURLConnection) URI.create(rootUrl + target).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  private static String encodePath(String path) {
    return URLEncoder.encode(path, UTF_8).replace("+", "%20").replace("%2F", "/");
  }
}
