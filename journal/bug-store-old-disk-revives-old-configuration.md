# One old disk founded a shard again

**Found by** the store's tester, with `store-old-disk-revives-old-configuration`.

**Symptom.** After growth from three nodes to five, one node returned with a disk from before the growth while the new nodes were down. The shard rolled back, and 640 acknowledged entries read as not found.

**Cause.** The two nodes that had deleted their moved replicas found themselves in the old disk's configuration and opened empty ones. The recovery gate counted those as heard, so one old disk became three.

**Fix.** A replica without a configuration is never heard. It counts as a lost disk, so a clean stop or a salvage can still do without it, and `store vouch` skips it.
A tombstone at the deletion would have missed replicas that format 3 or an operator deleted. A salvage needs empty replicas to hear each other, so they do while the survivor reports one.

**Cost.** Two deleted `shard-N` directories now need `store salvage`, and one that is followed by another node's crash can need `store vouch`.

**Tests.** `OldDiskTest.oldDiskAndTwoEmptyReplicasDoNotFoundTheShardAgain` fails without the fix. `salvageOfTwoDeletedReplicasReturnsOnceTheShardHasALeader` covers the new way out.
