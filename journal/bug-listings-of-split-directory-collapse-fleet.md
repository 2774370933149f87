# Concurrent listings of a split directory stalled the fleet

**Found by** the stress tester, with `listings-of-split-directory-collapse-fleet` and `creates-starve-listings-of-split-directory`.

**Symptom.** 145 of 40,000 listings succeeded in 45 s, and unrelated stats took 26 s.

**Cause.** Each listing read and validated every fragment, with no limit on how many did so at once. Rounds outlasted their range locks and timeouts, and were repeated.

**Fix.** `ListingScheduler` lets an instance run 4 listings per directory and 32 in all, queues 256 per directory and refuses the rest. A listing that was waiting when another merged the same page takes that page if its path has the same versions. Validations skip the admission queue. In the first run afterwards, all 40,000 succeeded, at 1,467 a second.

**Alternatives and mistakes.** Permits alone would leave the rate of 20 workers, about 300 a second, at which 40,000 listings outlast the client's deadline.

**Test.** Two tests of `ContentionScenarioTest`, which count fragment reads, failed before the fix. The scripts pass on a real cluster.

**One unexplained failure.** The first script passed 5 of 6 runs. In the other, 1,173 listings succeeded, and unrelated stats took 15 s already with 20 workers. Builds and the simulator's tests shared its cores.
With only the simulator beside it, the script and its control both passed, so CPU starvation is likely but not shown. The servers' logs of that run were not kept.
