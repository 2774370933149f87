# Leads in import, backup, restore and PostgreSQL

- **Fixed, each with a test that failed first.** `repair-time` missed staged publications and incomplete pin sets (`StoredTimesTest`). A running
  namenode that survived it restored the future time (`TimeRepairScenarioTest`). A restore leaked the extent pages of a file that was being renamed
  (`BackupContentsTest`). An edit in the tick of a source's verification was served (`AdoptedSourceChangeTest`).
- **The surviving namenode.** The first attempt had a restarted coordinator end any unknown instance whose time was ahead of all clocks. It was
  withdrawn before it ran: after a plain restart of all coordinators that time must be adopted, or file times go back. Only the store knows of a
  repair, so an instance without a lease now polls the root's header. For one that is paused throughout, see bug-paused-namenode-undoes-time-repair.md.
- **Overlapping ids of two restores** harm no client any more, because none outlives a restore. Ids above 2^53 are valid 64-bit integers in
  every interface. Read, not run.
- **Lost extents, forged lines and blobs of format 1** have files of their own: bug-rewrite-hides-lost-extent.md, bug-name-forges-lines-of-text-listing.md and bug-uploader-alters-blob-of-format-1.md.
- **Files of an unfinished bulk import are not reported.** They have no path yet. A backup copies their blobs, the import can be resumed in the restored store, and fsck
  then names a missing one (`BulkImportTest.backupOfAnUnfinishedCopyCanBeResumedAndFsckThenReportsItsFiles`). No bug.
- **A gateway that outlives a restore.** On a real cluster, an upload in progress and the next request got 503 and had no effect, and later ones the restored state.
  No bug; `RestoreFenceIT` now covers it.
- **A backup of a rolled-back store** was real, and is [fixed](bug-backup-accepts-rolled-back-store.md).
- **`LiveRows` on a deposed primary.** In `postgres-bulk-import-reads-deposed-primary`, with a writable deposed primary first in the URL, a bulk import resolved its destination on the promoted
  server. Its claims precede its reads, and fail on a deposed primary.
- **PostgreSQL.** The URL's `options`, warnings, the locks of a cut connection and a commit that always times out are [fixed and
  tested](bug-postgres-server-settings-stall-commits.md).
- **A second cluster beside one of an earlier version** is [fixed](bug-postgres-new-cluster-claims-old-schemas.md).
- **fsck on many split directories** is slow but ends. That is speed work, and was left.
- **Leads of the tester of these fixes.** Four were real, and each has a test that failed first. A standby that a node had never seen streaming was
  exempt, so its control file now gives its timeline; that file can lag after a failover, which [lost commits](bug-postgres-unseen-promotion-loses-commits.md). A standby with `hot_standby=off`
  counted as stopped. A copied data directory let a second cluster take the schemas. A listed owner became a number on a machine without that account,
  which is now an error. A cut needs no check of a standby's progress, because a server in a promotion has no commits of its own yet (read).
- **Leads of the testers of `repair-time`.** A client's burst of opens after a repair was real, and is [fixed](bug-collector-after-repair-time-deletes-open-files.md). After a step that is longer than the outcome retention,
  a request of the old epoch never runs, and a caller's id from before the repair is older than the horizon. Read; `TimeRepairScenarioTest` steps by a year.
- **Killed commands left RocksDB's library in `TMPDIR`.** Real. The copy is now deleted once it is loaded; `ScratchTableTest.killedProcessLeavesNoNativeLibrary` failed first.
- **A review of the changes since 453971e3** found no further loss, by reading only.
- **Imports under a full disk and killed store nodes, and an interrupted `--abandon`.** One run on a real cluster ended with equal trees and a clean fsck. Most of its kills preceded the first blob.
- **Tests of the known backlogs.** A paused backup or fsck, which take the same lock, and foreign pins have expected failures in `ContentReclamationIT`. Reclamation has a fixed rate, so it now has one too:
  in `ReclamationScenarioTest.backlogStopsGrowingWhileTreesAreCreatedAndDeleted`, 19 and then 37 trees were pending. The collector has no rate limit. It falls behind only if the disk deletes more slowly than clients do, which no deterministic test shows.
- **An owned source whose directory was deleted is retried for ever.** True, and intended: a missing mount looks the same (`keepsGarbageOfSourceWhoseDirectoryIsMissing`). On a real cluster the warning ended once the directory existed again. The manual now says so.
- **`collector --once` deleted none of 620 blobs.** After a mount's SIGTERM it deleted all, in 3 of 3 runs, but [not always](bug-stopped-mount-delays-collection.md). After a SIGKILL right after a burst of opens it deleted none until `content.lease.timeout`, as documented.
- **An interrupted online import of 7440758 cannot be resumed after the upgrade.** True: it is refused as an import of another source. `--abandon` and a new import gave all 9,000 files, kept the owned sources, and fsck passed. One of 453971e3 resumed.
