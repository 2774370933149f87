# A salvage displaced a shard that had moved to silent nodes

**Found by** the store's fixer, who saw it once. It has no script.

**Symptom.** A shard had moved from B and C to D and E. While those were down, A returned with a disk from before the move, and `store salvage` accepted it. D and E then had to set their current replicas aside.

**Cause.** B and C answered with empty replicas, which look like lost ones. The status only warned.

**Fix.** The command refuses while a node is silent that is in `store.addresses`, in any replica's configuration, or among the voters that another node has seen and the survivor has not.

**A regression.** The first version also required nodes that were retired before the survivor joined, as the tester of this fix showed with `salvage-refused-for-retired-node`.
A new disk now adopts the voters that its peers have seen. `OldDiskTest.salvageNeedsNoNodeThatWasRetiredBeforeTheSurvivorJoined` failed without that.

**Cost.** An empty node must run in place of every lost one, also of other shards.

**Test.** `OldDiskTest.oldDiskAndTwoEmptyReplicasDoNotFoundTheShardAgain` now tries that salvage, which succeeded before the fix.
