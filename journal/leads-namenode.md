# Leads in the namenode that have no file of their own

**The margin of `RecursiveDeleteScenarioTest.blocksNobodyAndEndsWhileAForeignTreeKeepsChanging`.** It requires more than five successes of each loop before the delete ends it.
That count is the delete's duration divided by the loop's latency. The delete took about 105 ms and the renames 14, 15, 13, 7, 14 and 13 ms, so six fitted; none starved.
A faster delete therefore fails the test as a slower rename does. Since requests wait for renewals, the visit is longer, and the lowest count over 20 seeds was 8. The test is unchanged.

**The margin of `HotInodeScenarioTest.aFailingRenameFromAStickyDirectoryDoesNotStarve`.** It allowed the rename 2,000 links of a stream, or 100 ms. With its start shifted in 20 steps, the case of a
remote inode failed 9 times, at 78 to 107 ms. The messages of one such run showed no starvation: one lost copy, one hold and one step. The client's first connection and the cold paths took 37 ms of its 89.
The test now runs the rename once before the stream, and allows 1,550 links. Over the same 20 starts:

| Variant | Links during the rename |
|---|---|
| Unchanged system, local or remote inode | 973 to 1,436 |
| A first hold of 8 ms, which the old test had caught | Over the limit in 18 starts |
| No hold, or no lock of a local inode | All 4,000, in every start |

**Steady changes of an ancestor might starve a step's error.** With 64 loops of `touch`, five renames to taken names were each answered within 5 s in the simulator. `ContentionScenarioTest` keeps that case.

**`NameCollector` counts each rewrite of a name.** By the code, that enlarges a filter or postpones a split. The filter stays a superset, so no answer changes.

**A store scan had no byte limit.** [Fixed](bug-store-scan-has-no-byte-limit.md).

**Other leads.**

| Lead | Result |
|---|---|
| With `namenode.pending.max=24`, mutations took 50 to 70 s | Real, and [fixed](bug-refused-mutations-starve.md) |
| An mtime set between a rename's prepare and its decision hides the rename | [Fixed](bug-directory-mtime-lost-after-namenode-kill.md) with the decision's time; `stepReplacesAnMtimeThatWasSetBeforeItsDecision` has the case |
| A page over 16 MiB closes a connection between namenodes | Not reproduced: shared and relayed pages have the same [byte limit](bug-listing-page-exceeds-frame-limit.md). With `namenode.split.rate=1` and three instances, light and direct clients listed all 6,600 names of a directory with 72 MB of link targets, in 18 pages of at most 4.2 MB |
| An orderly handoff ends a delete's wait for link counts early | Real in the simulator, and [fixed](bug-link-count-includes-deleted-tree.md) |
| A rename of another user's 0700 directory between two writable parents succeeds | Read: true. POSIX and HDFS allow it, and it gives no access to the contents |
| A read-only handle can take an exclusive `fcntl` lock through the API | Read: true. A shared lock already lets it block writers, and no answer is wrong |
| 128 files with 1,024 writers each halt their reclamation | Not reproduced: a commit is [limited by bytes](bug-reclamation-commit-crashes-every-namenode.md), whatever makes its rows large. In two runs, such a tree was reclaimed after a recursive delete, no namenode exited, and fsck was clean |

## Leads before release 0.2

| Lead | Result |
|---|---|
| The audit log's `former_path` can be wrong | Real. It was the request's path whenever that did not lead to the file, so a client could name a path that the file never had, as `AuditLogIT.logsOnlyAnUploadUnderAnotherNameOfItsDirectory` does. Nothing stores former paths, and signing one into each writer would enlarge every commit. The field is now `unverified_path`; `id` identifies the file |
| A restore could commit an intent that was aborted after the backup's cut | None, by reading. The cut has no decision for it, so only a new transaction with the same id could supply one. The intent's partition refuses to prepare under that id, and a decision for another partition names an intent id that contains that partition's index |
| A lost deferred close leaves a writer for `content.lease.timeout` | True and intended (`DeferredCloseScenarioTest.leavesTheFileAndItsWriterIfTheOwnerCrashes`). It has no edit, and a writer excludes nobody, so it only delays the collection of that file's garbage and its missing checksums |
