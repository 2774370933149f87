# Dividing a backup among machines

**Problem.** One machine copies a few thousand small blobs per second, which is a week or more for two billion. Commit af1979db had shares, but its hold on the collector was a file lock,
which [NFS can lose](bug-lost-file-lock-lets-collector-delete-backup-blobs.md). The rejected options below were rejected on paper.

## The unit

| Option | Verdict |
|---|---|
| A range of partitions, as in fsck | One directory of large files falls to one share |
| Buckets of blob keys, as in af1979db | Those served its packs, which this format does not have. A file with two missing blobs is reported by two shares |
| **A hash of the file id** | One filter in the existing scan. Each file is in one share, so the results add up. The price is that one huge file is not divided |

Every share still reads all segments. Copying the metadata, pruning and restoring run on one machine, and bound what more shares can gain. Shares meet only in the backup directory, under a lock,
so none waits for another, and a failed one is repeated alone.

## The hold between shares

The hold must last while no share runs, and cannot depend on one process.

| Option | Verdict |
|---|---|
| A row for each share | A share that starts must prove that an earlier row has existed without a gap, and a killed share leaves a row of unknown value |
| The first share stays until all have ended | Its death ends the job |
| **One row that all shares renew, with its own timeout** | A holder whose conditional write fails reads the row, and continues from a later renewal count. No renewal can create the row, so its existence proves the continuity |

The row is also what decides whether a generation may be joined. A timeout in the directory would be a second clock that can disagree with the collector's.

That alone was wrong: a collector reads the holds only while it has garbage. Without garbage or a collector, a share of the next day completed the previous day's cut and exited with 0.
The row now has the holder's wall clock, and a share releases a row that is older than the timeout and two renewal intervals. A clock that is ahead can only replace a generation, whose running shares then fail.

## What the collector frees meanwhile

A hold covered every garbage record of the files that existed at its cut. That included files that had been deleted before the cut, and so the whole backlog of one `content.retention`.
The hold now also has each partition's garbage index at the cut. An earlier record could have been collected just before the backup began, so collecting it during the backup is as safe.
`CollectionHoldIT.collectsFileDeletedBeforeBackupStarted` covers it.

Blobs that are written to an older file after the cut [are still kept](bug-paused-backup-stops-collection.md).

## Tested

Three processes started together on 3,000 adopted files, and one was killed midway. The other two copied 989 and 1,005 files and named it as missing. Its repetition copied the remaining 652,
and completed a generation that `restore --verify-only` found intact. They shared four cores and one disk, so the gain in speed has not been measured, nor has NFS.
