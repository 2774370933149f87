package io.spatefs.admin.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The index of a backup directory. It is written last, so a backup without it is incomplete.
 *
 * @param startTime the backup has every write that was acknowledged before this instant
 * @param segmentChecksums the SHA-256 of each segment file
 */
record Manifest(
    int formatVersion, String startTime, int partitionCount, List<String> segmentChecksums) {
  static final int FORMAT_VERSION = 1;

  private static final String FILE_NAME = "manifest.json";
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  static Manifest readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + FILE_NAME);
    }
    try {
      JsonNode json = MAPPER.readTree(file.toFile());
      JsonNode version = json.path("format_version");
      if (version.asInt() != FORMAT_VERSION) {
        throw new IOException(
            "%s has format_version '%s'; expected %d".formatted(file, version, FORMAT_VERSION));
      }
      Manifest manifest = MAPPER.treeToValue(json, Manifest.class);
      if (manifest.segmentChecksums.isEmpty()) {
        throw new IOException(file + " is corrupt: segment_checksums is empty");
      }
      return manifest;
    } catch (JacksonException e) {
      throw new IOException(file + " is corrupt: " + e.getOriginalMessage(), e);
    }
  }

  void writeTo(Path directory) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }
}
