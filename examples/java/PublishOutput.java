import static java.nio.charset.StandardCharsets.UTF_8;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.ContentStreams;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.file.Path;

/** Writes a file under a temporary name, publishes it with a rename, and reads it back. */
public class PublishOutput {
  public static void main(String[] arguments) throws IOException {
    Settings settings = Settings.load(Path.of(arguments[0]));
    try (SpateClient client = SpateClient.connect(settings);
        FileContents contents = new FileContents(client, settings)) {
      client.mkdirs("/example");
      try (OpenFile file = contents.create("/example/counts.tmp", 0644, true)) {
        file.append(UTF_8.encode("chr1\t42\n"));
      }
      client.rename("/example/counts.tmp", "/example/counts.tsv", true);

      for (DirectoryEntry entry : client.list("/example")) {
        System.out.print(entry.name() + " has " + entry.attributes().getSize() + " bytes: ");
        try (OpenFile file = contents.openForRead("/example/" + entry.name())) {
          ContentStreams.copyRange(file, 0, file.getSize(), System.out);
        }
      }
    }
  }
}
