# A salvaged shard reused ids

**Found by** the store's tester, with `store-salvage-reuses-ids`.

**Symptom.** Of 40 directories created after a salvage, 10 had an id that was returned before, and 9 listed an earlier directory's `_SUCCESS`.

**Cause.** The id counters went back with the lost commits, while the children of the lost directories survived in other shards. Transaction ids come from the same counters.

**Fix.** Every replica adds 2^30 to each partition's counter when it applies the first entry of a salvage's term. No command or namenode takes part, so no interruption can omit the step.
A salvage count that namenodes compare with their header would have needed care in restore and import too. The orphans stay, for fsck to report: a tree whose rename lost its destination is an orphan as well.

**Test.** `OldDiskTest.salvageSkipsTheIdsOfLostCommits` fails without the fix.
