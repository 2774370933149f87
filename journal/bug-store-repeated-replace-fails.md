# Store commands did not succeed by their end state

**Found by** the store's tester, with `store-repeated-replace-fails`.

**Symptom.** The leader completed an interrupted `store replace`, and the repeated command exited with 1.

**Cause.** A node without replicas was taken for a mistyped address. `store remove` did the same, and then never evened out the leaders.

**Fix.** Both accept an address that some node has recorded as a voter. The tester's leads of the same kind were fixed from reading:
- `replace` and `remove` fail if their node has a replica at the end. Two simultaneous removals had once both succeeded with replicas on a removed node. That race has no test.
- `vouch` waits until the replicas are open, and survives a reopening: `OldDiskTest.vouchingSurvivesTheReopeningOfAReplica` fails without that.

`salvage` now returns once the shard has committed, which `OldDiskTest` checks.

**Test.** `OldDiskTest.completedReplacementAndRemovalCanBeRepeated` fails without the fix. `NodeRemovalTest` had asserted the error of a repeated removal, and now asserts it for an unknown address.
