# A paused namenode used its stale cache

**Found by** the platform's tester for reads, and the core's reviewer for writes.

**How it showed.** A namenode and its client were paused with both clocks stopped. After another client's acknowledged `rm -r`, stats still found a file of the tree. In the simulator a create in that tree was acknowledged, and with the coordinators paused too, a woken rename revived a deleted file even under `lease.strict`.

**Cause.** The lease gate proved a message's send time by the clocks of clients and coordinators, which can stop too. `lease.strict` confirmed before the first run and after the commit, but not for a peer's reply in between.

**Fix.** Every gated message waits for a renewal that was sent after its arrival; its grants carry all earlier drops. Anchors, horizons and the strict mode are deleted. An instance requests a renewal only when its last one is confirmed. The majority paces that loop, so a coordinator with three unanswered renewals gets only the periodic ones. While the lease is valid, an invalidation stays behind held replies, or continuous writes would void every fetch.

**Failed attempts.** With the longer hops, `aFailingRenameFromAStickyDirectoryDoesNotStarve` missed its bound (2,309 against 2,000), because the first holds of a copy, 8 and 16 ms, ended too early. The first hold is now 24 ms; the test is unchanged.

**Cost.** One to two round trips to the coordinators per hop, and their CPU time. A namenode without coordinators stops at once. The simulator's clients complete about a third fewer operations per seed. Real rates were not measured for this fix.

**Tests.** `StoppedClockScenarioTest` failed 7 of 8 cases before: the stat, the create, and 5 of 6 timings of the rename. `LeaseGateTest`, `LeaseGatePropertyTest` and `pause.pml` follow the new rule; the model passes, and fails without each of its three rules. 1,000 seeds passed, all checked for linearizability, with any process's clocks stopped. The script passed 3 of 3 runs.
