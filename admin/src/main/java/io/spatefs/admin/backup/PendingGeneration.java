package io.spatefs.admin.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.io.MoreFiles;
import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.wire.BackupShareResult;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A generation that has its segments, and whose contents several shares copy. Their files are in a
 * directory that is named after the hold, so a share of a replaced generation cannot write there.
 */
record PendingGeneration(Path directory, Plan plan) {
  private static final String PENDING_NAME = "pending";
  private static final String PLAN_NAME = "plan.json";

  /**
   * What all shares have in common.
   *
   * @param options the options on which they must agree
   */
  record Plan(int shareCount, String options, long holdId, Manifest manifest) {}

  static @Nullable PendingGeneration findIn(Path directory) throws IOException {
    try {
      byte[] json = Files.readAllBytes(directory.resolve(PENDING_NAME, PLAN_NAME));
      return new PendingGeneration(directory, Manifest.MAPPER.readValue(json, Plan.class));
    } catch (NoSuchFileException | JacksonException _) {
      // The next backup replaces a generation that has neither a plan nor a manifest.
      return null;
    }
  }

  void writePlan() throws IOException {
    DurableFiles.createDirectory(directory.resolve(PENDING_NAME));
    DurableFiles.createDirectory(getWorkDirectory());
    DurableFiles.replaceFile(
        directory.resolve(PENDING_NAME, PLAN_NAME), Manifest.MAPPER.writeValueAsBytes(plan));
  }

  Generation getGeneration() {
    return new Generation(directory, plan.manifest);
  }

  /** Returns the directory of the temporary files and the results. */
  Path getWorkDirectory() {
    return directory.resolve(PENDING_NAME, HexFormat.of().toHexDigits(plan.holdId));
  }

  private Path getResultFile(int shareIndex) {
    return getWorkDirectory().resolve("share-" + shareIndex);
  }

  /** A repeated share starts with this, so that no other completes the generation meanwhile. */
  void deleteResult(int shareIndex) throws IOException {
    Files.deleteIfExists(getResultFile(shareIndex));
  }

  /** All copies of the share must be durable. */
  void writeResult(int shareIndex, ScanResult result) throws IOException {
    DurableFiles.replaceFile(
        getResultFile(shareIndex),
        BackupShareResult.newBuilder()
            .addAllProblems(result.problems())
            .setSizeOnlyCount(result.sizeOnlyCount())
            .build()
            .toByteArray());
  }

  List<Integer> listMissingShares() throws IOException {
    // Unlike a lookup, a listing is not answered from an NFS client's cache of absent names.
    Set<Path> files = Set.copyOf(MoreFiles.listFiles(getWorkDirectory()));
    return IntStream.range(0, plan.shareCount)
        .filter(index -> !files.contains(getResultFile(index)))
        .boxed()
        .toList();
  }

  ScanResult mergeResults(int maxExamples) throws IOException {
    Problems problems = new Problems(maxExamples);
    long sizeOnlyCount = 0;
    for (int index = 0; index < plan.shareCount; index++) {
      var result = BackupShareResult.parseFrom(Files.readAllBytes(getResultFile(index)));
      result.getProblemsList().forEach(problems::addGroup);
      sizeOnlyCount += result.getSizeOnlyCount();
    }
    return new ScanResult(problems.listGroups(), sizeOnlyCount);
  }

  /** Called once the generation has its manifest. */
  void deletePlan() throws IOException {
    DurableFiles.deleteDirectory(directory.resolve(PENDING_NAME));
  }
}
