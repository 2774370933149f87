# Clients and backups outlived a salvage

**Found by** the tester of the operator's tools, with `backup-after-salvage-prunes-last-copy` and `salvage-mount-shares-lock-and-serves-discarded-version`.

**Symptom.** After a salvage, `backup --keep 1` deleted the only generation with the lost files. A mount that kept running shared an exclusive lock, and served a discarded version.

**Cause.** A salvage moves a shard back as a restore does, but kept the `restore_id`. Its skip of ids made the store look newer than any backup.

**Fix.** Each replica marks the shard's partitions when it applies the salvage. Namenodes and `backup` refuse a marked partition. Once all shards have a leader, the command writes a new `restore_id` to every partition, the marked ones last.
[Running clients are then refused](bug-restore-mount-drops-fsynced-writes.md), and so is the directory of earlier backups. An interrupted command can be repeated.

**Rejected on paper.** The replicas cannot change the id by themselves, because it must be equal in all shards.

**Cost.** All clients need a restart and backups a new directory, even if the salvage lost nothing.

**Test.** `BackupRetentionTest.salvageChangesTheRestoreIdAndEndsTheBackupDirectory` failed before the fix.
