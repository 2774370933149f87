package io.spatefs.cli.trash;

import io.spatefs.client.SpateClient;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Puts back what was last deleted at PATH, with all that the same command deleted below it."
            + " Never overwrites. Run it again to resume.")
final class RestoreCommand extends TrashSubcommand {
  @Parameters(paramLabel = "PATH")
  String path = "";

  @Option(
      names = "--since",
      paramLabel = "AGE",
      description =
          "Also restores what other commands deleted below PATH within AGE, such as 10m or 1d."
              + " PATH may then be an existing directory.")
  @Nullable String maxAge;

  @Option(names = "--to", paramLabel = "DESTINATION", description = "Restores to this new path.")
  @Nullable String destination;

  @Override
  void run(SpateClient client, TrashWalker walker) throws IOException {
    long sinceMicros =
        maxAge == null
            ? Long.MAX_VALUE
            : client.fetchServerTime().getTimestampMicros()
                - TimeUnit.MICROSECONDS.convert(Settings.parseDuration("--since", maxAge));
    TrashWalker.Lookup source = walker.lookUpPath(SpatePath.parse(path));
    TrashWalker.Lookup target =
        destination == null ? source : walker.lookUpPath(SpatePath.parse(destination));
    TreeRestore restore = new TreeRestore(client, walker, sinceMicros);
    TrashEntry last = findLastEntry(source, target);
    TrashDirectory live = source.findLiveDirectory();
    if (maxAge != null && live != null && destination == null) {
      if (last != null && last.isRestored()) {
        restore.restoreTop(last, target.path());
      }
      walker.visitLiveTree(live, restore::restoreIntoLiveDirectory);
    } else if (last == null) {
      throw new IllegalArgumentException(
          path
              + " is not in the trash"
              + (live == null ? "" : "; pass --since to restore what was deleted below it"));
    } else if (target.liveEntry() != null && !last.isRestored()) {
      throw new IllegalArgumentException(
          target.path() + " already exists; pass --to to restore to another path");
    } else {
      restore.restoreTop(last, target.path());
    }
    printLine("restored " + restore.getRestoredCount() + " entries");
    if (restore.getEarlierCount() > 0) {
      printNote(
          restore.getEarlierCount()
              + " entries that were deleted earlier stay in the trash; --since restores them");
    }
    if (restore.getExistingCount() > 0) {
      printNote(
          restore.getExistingCount() + " entries stay in the trash, because their paths exist");
    }
    printUnreadableCount(walker);
  }

  /** A directory that is restored at {@code target} goes first, so that its restore resumes. */
  private static @Nullable TrashEntry findLastEntry(
      TrashWalker.Lookup source, TrashWalker.Lookup target) {
    long targetId = target.liveEntry() == null ? 0 : target.liveEntry().getId();
    return source.entries().stream()
        .filter(entry -> !entry.isRestored() || entry.item().getRestoredId() == targetId)
        .max(Comparator.comparing(TrashEntry::isRestored).thenComparing(TreeRestore.DELETION_ORDER))
        .orElse(null);
  }
}
