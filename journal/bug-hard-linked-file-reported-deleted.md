# A search reported a hard-linked file as deleted

**Found by** the simulator, in unreleased work.

**How it showed.** The holder of a handle was told that its file was deleted, after another of its names was renamed and removed.

**Cause.** All names share one id, so that rename replaced the record that led to the inode's partition.

**Fix.** The record of a link's move names the inode's partition.

**Test.** `DepartureScenarioTest.findsInodeAfterAnotherNameHasLeftPartitionOfHandle` failed before the fix.

**Runs.** That test, and 200 seeds of the simulator.
