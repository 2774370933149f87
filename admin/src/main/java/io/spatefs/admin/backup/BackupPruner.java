package io.spatefs.admin.backup;

import io.spatefs.admin.task.TaskForker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** Deletes old generations, and the copies that only they used. */
record BackupPruner(BackupDirectory backup, Path temporaryDirectory, int threadCount) {
  /** Keeps the latest {@code keptCount} generations, and returns a summary. */
  String deleteOldGenerations(int keptCount) throws IOException {
    List<Integer> numbers = List.copyOf(backup.listGenerations().descendingKeySet());
    int end = Math.min(keptCount, numbers.size());
    LongAdder deletedCount = new LongAdder();
    try (BucketSorter usedObjects = new BucketSorter()) {
      // Nothing is deleted unless all segments of the generations that stay are intact.
      for (int number : numbers.subList(0, end)) {
        backup
            .openGeneration(number)
            .visitObjects(threadCount, (id, _) -> usedObjects.addObject(id, new byte[0]), _ -> {});
      }
      for (int number : numbers.subList(end, numbers.size())) {
        backup.deleteGeneration(number);
      }
      TaskForker.runRange(
          threadCount,
          0,
          ObjectId.BUCKET_COUNT,
          index -> {
            ArchiveBucket copies = backup.openArchive().openBucket(index);
            deletedCount.add(copies.deleteUnusedCopies(usedObjects.readBucket(index).keySet()));
            copies.commitChanges(copies.createPackWriter(temporaryDirectory));
          });
    }
    return String.format(
        Locale.ROOT,
        "deleted %,d generations and %,d blobs",
        numbers.size() - end,
        deletedCount.sum());
  }
}
