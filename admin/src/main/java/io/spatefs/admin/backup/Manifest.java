package io.spatefs.admin.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The index of a generation. It is written last, so a generation without it is incomplete.
 *
 * @param startTime the generation has every write that was acknowledged before this instant
 * @param segmentChecksums the SHA-256 of each segment file
 * @param keySeed derives the keys of the blobs that replace adopted sources in a restore
 * @param secret the lines of the cluster's secret file, or none
 */
record Manifest(
    int formatVersion,
    String startTime,
    int partitionCount,
    List<String> segmentChecksums,
    ContentScope contents,
    String keySeed,
    List<String> secret,
    Origin origin,
    StoreVersion storeVersion,
    SecretVersion secretVersion) {
  static final int FORMAT_VERSION = 5;
  static final String FILE_NAME = "manifest.json";

  /** Identifies the cluster, by its secret's public key ids, its store and its blobs' directory. */
  record Origin(List<String> keyIds, List<String> storeAddresses, String contentDirectory) {}

  /** What version 1 implies for the fields that it lacks. */
  private static final Map<String, Object> VERSION_1_FIELDS =
      Map.of(
          "contents",
          ContentScope.NONE,
          "key_seed",
          "",
          "secret",
          List.of(),
          "origin",
          new Origin(List.of(), List.of(), ""));

  /** What versions 1 to 3 imply. */
  private static final Map<String, Object> VERSION_3_FIELDS =
      Map.of("store_version", StoreVersion.UNKNOWN, "secret_version", SecretVersion.UNKNOWN);

  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  static boolean existsIn(Path directory) throws IOException {
    return BackupFiles.isPresent(directory.resolve(FILE_NAME));
  }

  static Manifest readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try {
      JsonNode json = MAPPER.readTree(file.toFile());
      JsonNode version = json.path("format_version");
      if (version.asInt() == 1) {
        ((ObjectNode) json).setAll(MAPPER.<ObjectNode>valueToTree(VERSION_1_FIELDS));
      } else if (version.asInt() < 1 || version.asInt() > FORMAT_VERSION) {
        throw new IOException(
            "%s has format_version '%s'; expected 1 to %d"
                .formatted(file, version, FORMAT_VERSION));
      }
      if (version.asInt() <= 3) {
        ((ObjectNode) json).setAll(MAPPER.<ObjectNode>valueToTree(VERSION_3_FIELDS));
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
    DurableFiles.syncPath(directory);
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }
}
