# A namenode that was paused during `repair-time` brought the future time back

**Found by** the developer of the operator's tools, in the simulator.

**Cause.** Its first renewal reached the new coordinators before its poll of the store returned, and they adopted its time, as they must after a plain restart.

**Fix.** A coordinator grants nothing to an instance whose time is over 250 ms ahead of its own, and takes neither its time nor its routing table. It sends an id of
its start instead. The instance asks the store's leader for the root's header, exits if that has a later repair, and otherwise returns the id with its renewals.
No coordinator runs during a repair, so a read after the request sees every repair.

An instance that was paused before its first read of the store, 500 ms after its start, took the repair for an earlier one. Reading at the start only narrowed that window.
So an instance now sends its first renewal after that read has returned. Every time that it then gets is from that epoch or a later one.

**Mistake.** The first version still counted such an instance's wall clock, but not the median that it reported. A sole coordinator with a slow clock then revived
tokens, which `OutlyingClockScenarioTest` caught.

**Cost.** A request to the store for each instance that renews before a restarted coordinator knows the time. A sole coordinator that restarts in an outage of the store grants
those instances no lease until it ends. A start takes one more round trip, and no instance joins while it reaches no replica of the root's shard.

**Tests.** `TimeRepairScenarioTest.namenodeThatIsPausedDuringARepairDoesNotUndoIt` and `namenodeThatIsPausedBeforeItsFirstStoreReadDoesNotUndoARepair` were expected failures. Neither case was run on a real cluster.
