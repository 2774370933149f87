# Equally overloaded nodes handed over every second

**Found by** the store's tester, who counted 1,336 handovers in 10 minutes. It has no script, and nothing was lost.

**Cause.** The load follows the leader, so each leader became the slow node. Only the return to the preferred leader had a backoff.

**Fix.** A voter that was a slow leader in the last minute gets no handover, which allows about three for each shard and minute.

**Cost.** A slow leader stays for up to a minute if both followers were slow leaders too.

**Test.** `LeaderPlacementTest.leaderDoesNotHandOverToAVoterThatWasASlowLeaderInTheLastMinute` failed before the fix. The tester's overload was not repeated.
The history tester's logs of a saturated machine, from before the fix, show this rotation among all three nodes, about 20 times for each shard and minute.
