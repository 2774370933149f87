# A salvage kept rows without their commits

**Found by** the store's tester, as an untried lead. It has no script.

**Symptom.** After a salvage from a replica that had a snapshot and no later log, a partition had the rows of 55 commits and the sequence and header of 54. By the code, the replica also answers no read until its new log is as long as the lost one.

**Cause.** A snapshot does not pause the log, so its rows may be newer than its index. Replaying the log repairs that. After a download, or a crash before the log's sync, only other replicas have those entries.

**Fix.** A snapshot includes the entries that were applied during its checkpoint, and a salvage appends them to the log first. A replica takes no snapshot until it has replayed that far.
A snapshot of an earlier version has no such file. Its rows become readable at the salvage, as they are, and `fsck` must judge them.

**Rejected on paper.** Pausing the log for the checkpoint would delay reads of new commits by a flush. Refusing the salvage would lose the whole shard.

**Cost.** Those entries are written twice.

**Test.** `SnapshotSalvageTest` fails without the fix. It delays a checkpoint until each partition has another commit.
