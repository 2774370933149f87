package io.spatefs.cli.trash;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.client.SpateClient;
import io.spatefs.client.TrashRequests;
import io.spatefs.client.content.TrashCollector;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ListTrashRequest;
import io.spatefs.protocol.wire.TrashReply;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "set",
    description =
        "Sets how long the trash keeps what is deleted below DIR from now on, or prints that.")
final class SetCommand extends TrashSubcommand {
  @Parameters(paramLabel = "DIR")
  String directory = "";

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "A duration such as 12h or 7d, 'none' or 'inherit'. For superusers.")
  @Nullable String retention;

  @Override
  void run(SpateClient client, TrashWalker walker) throws IOException {
    SpatePath requested = SpatePath.parse(directory);
    ClientReply stat =
        client.withSymlinksFollowed().execute(Requests.stat(requested).setFollowSymlink(true));
    SpatePath path = Requests.getResolvedPath(requested, stat);
    if (retention != null) {
      client.execute(TrashRequests.setRetention(path, parseRetention(retention)));
    }
    int partition = Attributes.parseFrom(stat.getAttributes()).getChildPartition();
    // Any name keeps the page short.
    ListTrashRequest.Builder arguments =
        ListTrashRequest.newBuilder().setName(ByteString.copyFromUtf8("-"));
    TrashReply reply = client.execute(TrashRequests.list(path, partition, arguments)).getTrash();
    printLine(path + ": " + describeRetention(reply));
  }

  private static @Nullable Duration parseRetention(String text) {
    return switch (text) {
      case "inherit" -> null;
      case "none", "0" -> Duration.ZERO;
      default -> Settings.parseDuration("--retention", text);
    };
  }

  private String describeRetention(TrashReply reply) {
    if (!reply.hasRetentionSeconds()) {
      return "none";
    }
    return reply.getRetentionSeconds() == 0
        ? formatDuration(TrashCollector.getDefaultRetention(config.loadSettings())) + " (default)"
        : formatDuration(Duration.ofSeconds(reply.getRetentionSeconds()));
  }

  private static String formatDuration(Duration duration) {
    return duration.equals(Duration.ofDays(duration.toDays()))
        ? duration.toDays() + "d"
        : duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}
