package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.protocol.config.WorkShare;
import picocli.CommandLine.Option;

/** The picocli mixin for {@code --shard}. */
final class ShareOption {
  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description =
          "Processes share I of N of the contents, from 0. The share that ends last completes the job.")
  private String shareText = "0/1";

  WorkShare getShare(boolean metadataOnly) {
    WorkShare share = WorkShare.parse(shareText);
    checkArgument(
        share.count() <= ObjectId.BUCKET_COUNT,
        "--shard is '%s'; expected at most %s shares",
        shareText,
        ObjectId.BUCKET_COUNT);
    checkArgument(
        share.count() == 1 || !metadataOnly, "expected at most one of --shard and --metadata-only");
    return share;
  }
}
