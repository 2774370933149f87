# Nothing showed that the collector was falling behind

Found by earlier load tests. Space was not freed, and the status was silent.

**Cause.** The counts were only in the headers of partitions.

**Fix.** Namenodes report their sums, and `spate status` prints them. The rate of collection is unchanged, and a backup or fsck still
suspends it, which keeps their blobs alive.

**Test.** `ObservabilityIT.statusReportsGarbageBacklog` failed before the fix and passed after it. There is no script; the tests run on a
real cluster.
