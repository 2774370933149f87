# Leads in the namenode that needed no fix, or were not tried

**The margin of `RecursiveDeleteScenarioTest.blocksNobodyAndEndsWhileAForeignTreeKeepsChanging`.** It requires more than five successes of each loop before the delete ends it.
That count is the delete's duration divided by the loop's latency. The delete took about 105 ms and the renames 14, 15, 13, 7, 14 and 13 ms, so six fitted; none starved.
A faster delete therefore fails the test as a slower rename does. Since requests wait for renewals, the visit is longer, and the lowest count over 20 seeds was 8. The test is unchanged.

**Steady changes of an ancestor might starve a step's error.** With 64 loops of `touch`, five renames to taken names were each answered within 5 s in the simulator. `ContentionScenarioTest` keeps that case.

**`NameCollector` counts each rewrite of a name.** By the code, that enlarges a filter or postpones a split. The filter stays a superset, so no answer changes.

**A store scan had no byte limit.** [Fixed](bug-store-scan-has-no-byte-limit.md).

**Not tried.** With `namenode.pending.max=24`, some light clients' mutations once took 50 to 70 s.
