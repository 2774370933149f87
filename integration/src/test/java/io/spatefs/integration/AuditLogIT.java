package io.spatefs.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLogIT {
  @Test
  void logsCurrentPathOfOpenFile() throws IOException {
    String root = SharedCluster.createDirectory();
    try (SpateClient client = SharedCluster.connect();
        FileContents contents = new FileContents(client, SharedCluster.get().loadSettings())) {
      client.mkdir(root + "/a");
      client.mkdir(root + "/b");
      try (OpenFile file = contents.create(root + "/a/old", 0644, false)) {
        client.rename(root + "/a/old", root + "/b/new");
        file.append(ByteBuffer.allocate(1));
        file.publish();
        assertThat(readCommitLines(root))
            .singleElement()
            .asString()
            .contains("\"path\":\"" + root + "/b/new\"");

        client.rename(root + "/b", root + "/c");
        file.append(ByteBuffer.allocate(1));
        file.publish();
        assertThat(readCommitLines(root))
            .hasSize(2)
            .anyMatch(line -> line.contains("\"path\":\"" + root + "/c/new\""));
      }
    }
  }

  private static List<String> readCommitLines(String root) throws IOException {
    List<String> lines = new ArrayList<>();
    Path directory = SharedCluster.get().getDirectory().resolve("audit");
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory)) {
      for (Path log : logs) {
        lines.addAll(Files.readAllLines(log));
      }
    }
    lines.removeIf(line -> !line.contains("COMMIT_CONTENT") || !line.contains(root + "/"));
    return lines;
  }
}
