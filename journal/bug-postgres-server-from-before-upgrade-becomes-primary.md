# A server from before an upgrade won by its timeline

**Found by** the tester of these fixes, with `postgres-server-from-before-upgrade-becomes-primary`. The namespace rolled back. In
`postgres-busy-read-replica-stops-commits`, an asynchronous replica without free connections stopped all commits. Both were regressions of the choice
by timeline.

**Cause.** Timelines were compared across system identifiers, and only synchronous standbys counted as replicating.

**Fix.** `TimelineFile` records replaced identifiers, whose servers are ignored. Primaries of two other systems are an error. Any standby that replays
counts.

**Test.** `PrimarySelectorTest`, with `PostgresFailoverTest.silentAsynchronousStandbyThatReplicatesStopsNoCommit`, failed before the fix, and passes
with it.
