# A failed sync left a gap in the Raft log

**Found by** the store's tester, with `store-failed-fsync-leaves-gap-in-log`.

**Symptom.** `fdatasync` failed briefly on all replicas. They reopened and acknowledged 640 more entries. After a clean reboot all 640 were gone, and `store status` exited with 0.

**Cause.** Linux marks the pages of a failed write clean and keeps them cached. The reopened log read the failed append from the cache, and later syncs skipped it.
After the reboot the gap looked like a torn tail, so the valid records behind it were truncated. Any damaged block of the last segment had the same effect.

**Fix.**
- Opening a log writes its last segment to a new file and syncs that. Truncating after the failure would not cover a process that dies first. The copy is a stream, because a file copy may share blocks.
- The directories of the vote, the log and the snapshot are synced at every open, for a rename whose sync had failed.
- The first record of each append has a flag. A valid flagged record behind an invalid one proves damage, and the replica fails and names the file. Refusing every valid record behind a gap would be wrong: a power loss can tear one append that way on all replicas.
- The marker of a clean stop has the log's last index, so it does not vouch for a log whose last append was damaged.

**Cost.** Up to about 16 MiB of writes for each replica at a start. A replica needs 32 MiB of free space to open, not 16.

**Tests.** `SegmentLogStorageTest.openedLogDoesNotDependOnEarlierWrites` and `corruptionBeforeTheLastAppendIsReported` fail without the fix.
`recordsAfterATornWriteNeverReappear` damaged a record that a later append followed, which is no torn write. It now tears one append, with the same assertions.
