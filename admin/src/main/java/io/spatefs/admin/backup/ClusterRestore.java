package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.spatefs.admin.content.ContentDirectory;
import io.spatefs.admin.storage.OfflineStore;
import io.spatefs.admin.task.ProgressMeter;
import io.spatefs.client.content.ClusterMarker;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.config.WorkShare;
import io.spatefs.protocol.wire.ShareRecord;
import io.spatefs.store.ShardLayout;
import io.spatefs.store.StoreAdmin;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine;

/**
 * The steps of a restore. The first share marks the store as incomplete, each share copies its
 * contents, and the last one loads the metadata.
 */
final class ClusterRestore implements Closeable {
  private final BackupDirectory backup;
  private final Generation generation;
  private final ContentScan scan;
  private final Settings settings;
  private final StoreAdmin admin;
  private final Options options;
  private final CommandLine console;
  private final ContentDirectory contents;
  private final ContentRestore contentRestore;

  record Options(
      boolean metadataOnly, boolean omitSecret, boolean takeOverContents, int threadCount) {}

  /** Reports the unreadable files to {@code scan}. */
  ClusterRestore(
      BackupDirectory backup,
      Generation generation,
      ContentScan scan,
      Settings settings,
      StoreAdmin admin,
      Options options,
      CommandLine console) {
    this.backup = backup;
    this.generation = generation;
    this.scan = scan;
    this.settings = settings;
    this.admin = admin;
    this.options = options;
    this.console = console;
    contents = new ContentDirectory(settings);
    contentRestore =
        new ContentRestore(
            contents, backup.openArchive(), ByteString.fromHex(generation.manifest().keySeed()));
  }

  /** Returns the shares that are still missing. Without any, the restore is complete. */
  List<Integer> restoreShare(WorkShare share) throws IOException {
    int partitionCount = ShardLayout.fromSettings(settings).partitionCount();
    checkArgument(
        partitionCount == generation.manifest().partitionCount(),
        "partition.count is %s, but the backup has %s partitions",
        partitionCount,
        generation.manifest().partitionCount());
    if (share.count() > 1 || (!options.metadataOnly() && backup.openArchive().exists())) {
      contents.getBlobStore().requireInitialized();
    }
    if (settings.isSet(Setting.CONTENT_DIRECTORY)) {
      RestoreShares shares = new RestoreShares(settings.getPath(Setting.CONTENT_DIRECTORY));
      if (share.count() > 1 || shares.exists()) {
        return restoreUnderLocks(share, shares);
      }
    }
    StoreRestore store = openStore();
    prepareCluster(store);
    restoreContents(share, this::addRecord);
    loadMetadata(store);
    return List.of();
  }

  private List<Integer> restoreUnderLocks(WorkShare share, RestoreShares shares)
      throws IOException {
    ShareResults results = shares.getResults(share.count());
    try (ShareLocks locks = shares.lockShare(share)) {
      long clusterId;
      try (Closeable _ = locks.lockState()) {
        clusterId = joinRestore(share, shares, locks);
        results.deleteResult(share.index());
        locks.markActive();
      }
      results.stageResult(share.index(), records -> restoreContents(share, records));
      try (Closeable _ = locks.lockState()) {
        results.publishResult(share.index());
        List<Integer> missingShares = results.listMissingShares();
        if (missingShares.isEmpty()) {
          results.readResults(options.threadCount(), this::addRecord);
          StoreRestore store = openStore();
          checkState(store.clusterId() == clusterId, "the store was replaced; repeat all shares");
          verifyStore(store);
          loadMetadata(store);
          shares.deleteState();
        } else {
          results.readResult(share.index(), scan::addRecord);
        }
        return missingShares;
      }
    }
  }

  /** Prepares the cluster unless another share has, and returns its id. */
  private long joinRestore(WorkShare share, RestoreShares shares, ShareLocks locks)
      throws IOException {
    StoreRestore store = openStore();
    String job =
        "the backup of " + generation.manifest().startTime() + " in " + share.count() + " shares";
    // One repeated share would make the store incomplete again, until all others are repeated.
    checkState(
        share.count() == 1 || !store.holdsCluster(),
        "the store already holds a cluster or a complete restore; --shard needs an empty store");
    if (share.count() > 1 && shares.isPrepared(store.clusterId(), job)) {
      mergeSecret();
    } else {
      locks.requireNoActiveShare();
      prepareCluster(store);
      shares.markPrepared(store.clusterId(), job);
    }
    return store.clusterId();
  }

  private StoreRestore openStore() {
    OfflineStore store = new OfflineStore(admin, settings, WorkShare.WHOLE);
    return new StoreRestore(
        store, generation, StoreRestore.chooseClusterId(store), options.threadCount());
  }

  /** Changes nothing unless the store and the content directory are free for this restore. */
  private void prepareCluster(StoreRestore store) throws IOException {
    ClusterMarker marker = contents.findClusterMarker();
    List<String> storeAddresses = settings.getAddresses(Setting.STORE_ADDRESSES);
    if (marker != null && marker.clusterId() != store.clusterId() && !options.takeOverContents()) {
      requireUnusedDirectory(generation.manifest().origin(), marker, storeAddresses);
    }
    verifyStore(store);
    mergeSecret();
    store.markIncomplete();
    if (marker != null) {
      marker.replaceFile(store.clusterId(), storeAddresses);
    }
  }

  private void verifyStore(StoreRestore store) {
    try (ProgressMeter progress = new ProgressMeter("partitions verified", console.getErr())) {
      store.verifyPartitions(progress);
    }
  }

  private void mergeSecret() throws IOException {
    if (!options.omitSecret()) {
      new SecretRestore(backup, settings.getPath(Setting.SECRET_FILE), console.getOut())
          .mergeSecret();
    }
  }

  private void restoreContents(WorkShare share, Consumer<ShareRecord> results) throws IOException {
    if (options.metadataOnly()) {
      return;
    }
    try (ProgressMeter progress = new ProgressMeter("blobs restored or found", console.getErr())) {
      scan.scanShare(
          share,
          ContentScope.ALL,
          bucket -> {
            contentRestore.processBucket(bucket);
            progress.addCount(bucket.getIds().size());
          },
          results);
      contentRestore.syncBlobs();
      console.getOut().println(progress.formatProgress());
    }
  }

  private void addRecord(ShareRecord record) {
    scan.addRecord(record);
    contentRestore.addRecord(record);
  }

  private void loadMetadata(StoreRestore store) throws IOException {
    try (ProgressMeter progress = new ProgressMeter("rows restored", console.getErr())) {
      store.loadPartitions(contentRestore, progress);
      console.getOut().println(progress.formatProgress());
    }
  }

  /** Each of two clusters on one directory would delete blobs that the other still uses. */
  private void requireUnusedDirectory(
      Manifest.Origin origin, ClusterMarker marker, List<String> storeAddresses)
      throws IOException {
    boolean original =
        !origin.contentDirectory().isEmpty()
            && origin.contentDirectory().equals(contents.readIdentity());
    boolean used = original || (marker.clusterId() != 0 && !marker.copied());
    boolean usedByOriginal = original && marker.storeAddresses().isEmpty();
    List<String> ownerAddresses =
        usedByOriginal ? origin.storeAddresses() : marker.storeAddresses();
    boolean replacesOwner = !Collections.disjoint(ownerAddresses, storeAddresses);
    checkArgument(
        !used || replacesOwner,
        "content.directory belongs to %s cluster; use a new one or, if that cluster will never run again, pass --take-over-contents",
        usedByOriginal ? "the original" : "another");
  }

  @Override
  public void close() throws IOException {
    contentRestore.close();
  }
}
