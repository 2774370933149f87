# A caller's id with a future time ran again after `repair-time`

Found by an earlier reading of the code. The simulator then ran a create twice.

**Cause.** Such an id has no time epoch. Its outcome expired while the clock was ahead, and the true time reached it later.

**Fix.** That retry equals a first attempt with the true time, so one of them must be refused. Refusing all ids below the old horizon could
last a year. Each header instead has four ranges that cover the times of callers' ids, and a repair marks their expired future part.

**Cost.** Only where callers used future times, new ids with those times get an unknown outcome once the true time reaches them.

**Test.** `TimeRepairScenarioTest.expiredCallerChosenIdDoesNotRunAgainWhenItsTimeComes` failed before the fix and passed after it. It was
not run on a real cluster.
