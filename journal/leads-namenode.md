# Leads in the namenode that needed no fix, or were not tried

**The margin of `RecursiveDeleteScenarioTest.blocksNobodyAndEndsWhileAForeignTreeKeepsChanging`.** It requires more than five successes of each loop before the delete ends it.
That count is the delete's duration divided by the loop's latency. The delete took about 105 ms and the renames 14, 15, 13, 7, 14 and 13 ms, so six fitted; none starved.
A faster delete therefore fails the test as a slower rename does. Since requests wait for renewals, the visit is longer, and the lowest count over 20 seeds was 8. The test is unchanged.

**Steady changes of an ancestor might starve a step's error.** With 64 loops of `touch`, five renames to taken names were each answered within 5 s in the simulator. `ContentionScenarioTest` keeps that case.

**`NameCollector` counts each rewrite of a name.** By the code, that enlarges a filter or postpones a split. The filter stays a superset, so no answer changes.

**A store scan had no byte limit.** [Fixed](bug-store-scan-has-no-byte-limit.md).

**Not tried.** 

| Lead | Result |
|---|---|
| With `namenode.pending.max=24`, mutations took 50 to 70 s | Real, and [fixed](bug-refused-mutations-starve.md) |
| An mtime set between a rename's prepare and its decision hides the rename | [Fixed](bug-directory-mtime-lost-after-namenode-kill.md) with the decision's time; `stepReplacesAnMtimeThatWasSetBeforeItsDecision` has the case |
| A page over 16 MiB closes a connection between namenodes | Read: shared and relayed pages have the same [byte limit](bug-listing-page-exceeds-frame-limit.md), whose test has a split directory |
| An orderly handoff ends a delete's wait for link counts early | Real by the code, and [fixed](bug-link-count-includes-deleted-tree.md) without a test |
| A rename of another user's 0700 directory between two writable parents succeeds | Read: true. POSIX and HDFS allow it, and it gives no access to the contents |
| A read-only handle can take an exclusive `fcntl` lock through the API | Read: true. A shared lock already lets it block writers, and no answer is wrong |
| 128 files with 1,024 writers each halt their reclamation | Read: a commit is [limited by bytes](bug-reclamation-commit-crashes-every-namenode.md), whatever makes its rows large |
