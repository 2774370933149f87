# A busy instance was ejected with no fault

**Found by** `HugeDirectoryIT`, which failed in four of four full runs after the lease fix.

**How it showed.** On a quiet machine, one of two instances was ejected for a queueing delay of 271 ms, and replaced. The listing was right.

**Cause.** Thousands of creates in one directory waited in their owner's admission queue for up to 950 ms, while its renewals took 4 to 70 ms. The queue counted as a sign of a slow machine unless the last load report showed a saturated loop.

**Fix.** A request whose own partition has most of the queue does not count toward the instance's delay. Any owner would have that backlog.

**Failed attempts.** A lease of 2 s changed nothing, and is reverted. The wait for renewals, which was the suspect, is not part of the delay.

**Cost.** One hot partition's backlog no longer asks for more instances, which could not have served it.

**Tests.** `OverloadScenarioTest.backlogOfOneDirectoryEjectsNoInstance`, seen failing before. `HugeDirectoryIT` is again as at 453971e3.
