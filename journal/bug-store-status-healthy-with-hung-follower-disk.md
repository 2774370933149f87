# The status approved a follower that could not sync

**Found by** the store's tester, with `store-status-healthy-with-hung-follower-disk`.

**Symptom.** With a follower's disk frozen, `store status --wait` exited with 0. The next step of a rolling restart then stopped all writes.

**Cause.** Health meant only that no voter was recovering.

**Fix.** A shard is unhealthy, and the status names the voter, if its node has a disk operation older than 5 s, if it does not answer the leader, or if it lacks entries and has synced none for 5 s.

**Test.** `UnhealthyNodeTest.followerWhoseWriteHangsIsReported` fails without the fix.
