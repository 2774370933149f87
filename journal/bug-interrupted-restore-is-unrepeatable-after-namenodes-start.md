# Namenodes wrote to an incomplete restore

**Found by** the second tester of the operator's tools, with `interrupted-restore-is-unrepeatable-after-namenodes-start`. The repeat then failed with
"the store is not empty".

**Cause.** Only the root's partition was marked while contents were copied, and pins need no path.

**Fix.** All partitions are marked first.

The same happened if the restore was killed while it cleared those markers. So the root's header now names the backup once all rows are loaded, and a repeat
then only clears the markers: `restoreThatFailedWhileClearingItsMarkersCanBeRepeated`, which fails without that.

**Cost.** One more claim and commit for each partition.

**Test.** `BackupRetentionTest.restoreMarksEveryPartitionBeforeItCopiesContents` failed before the fix, and passes with it.
