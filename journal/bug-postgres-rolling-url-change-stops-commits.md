# A rolling change of the URL stops commits (open)

**Found by** a reading of the code, and by a tester with `postgres-rolling-url-change-stops-commits`. 453971e3 does not have it.

**Symptom.** The URL gains a host from which another standby streams. Writes wait from the first store node's restart to the last one's, and then resume unaided. Nothing is lost.

**Cause.** The restarted node [records the cascaded standby](bug-postgres-unseen-promotion-loses-commits.md). A node with the old URL cannot see it, and so cannot exclude its promotion.

**Rejected on paper.** Ignoring a recorded standby that a node cannot see: a promoted one looks the same, so that loses commits. Passing the leadership to a node that can commit:
it does not help a shard whose three nodes all have the old URL, and would move every shard several times at the start of each real refusal. Recording only once all nodes agree needs their URLs in the protocol.

**Mitigation.** The error names the URL, and the manual says to restart all nodes together.

**Tests.** In `PostgresUnlistedStandbyTest`, `commitsContinueWhileTheUrlGainsTheSourceOfACascadedStandby` is the expected failure. `nodeCommitsOnlyOnceItsUrlHasTheSourceOfARecordedStandby` checks the refusal and its end.
