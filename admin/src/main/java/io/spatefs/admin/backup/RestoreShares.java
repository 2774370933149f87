package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.protocol.config.WorkShare;
import io.spatefs.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The state of a restore with several shares. It is in the new content directory, because all
 * shares can write there, whereas the backup may be read-only.
 */
record RestoreShares(Path contentDirectory) {
  ShareLocks lockShare(WorkShare share) throws IOException {
    return new ShareLocks(
        contentDirectory.resolve("restore.lock"),
        share,
        "another restore is writing to " + contentDirectory);
  }

  boolean exists() {
    return Files.exists(getDirectory());
  }

  /** Returns whether a share has prepared the cluster {@code clusterId}, and for {@code job}. */
  boolean isPrepared(long clusterId, String job) throws IOException {
    if (!Files.exists(getPlanFile(clusterId))) {
      return false;
    }
    String plannedJob = Files.readString(getPlanFile(clusterId));
    checkArgument(
        plannedJob.equals(job),
        "this command restores %s, but the other shares restore %s; match them, or omit --shard to start over",
        job,
        plannedJob);
    return true;
  }

  void markPrepared(long clusterId, String job) throws IOException {
    deleteState();
    // The results hold the secrets of blobs.
    Files.createDirectory(
        getDirectory(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.replaceFile(getPlanFile(clusterId), job.getBytes(StandardCharsets.UTF_8));
  }

  ShareResults getResults(int shareCount) {
    return new ShareResults(getDirectory(), shareCount);
  }

  void deleteState() throws IOException {
    DurableFiles.deleteDirectory(getDirectory());
  }

  private Path getDirectory() {
    return contentDirectory.resolve("restore-shares");
  }

  private Path getPlanFile(long clusterId) {
    return getDirectory().resolve("plan-" + Long.toHexString(clusterId));
  }
}
