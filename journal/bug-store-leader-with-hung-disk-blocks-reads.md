# A leader with a hung disk kept its shards

**Found by** the store's tester, with `store-leader-with-hung-disk-blocks-reads`.

**Symptom.** None of 8,000 uncached reads finished in 45 s, although two replicas were healthy.

**Cause.** Heartbeats and probes touch no disk, so the leader looked alive to followers and clients.

**Fix.** `DiskMonitor` tracks the age of the oldest read, log write and applied entry, in ticks, so that a paused process is not taken for a hung disk. After 5 s the node hands over its shards and redirects reads.
It hands over only if the other voters answer and report working disks, so three slow disks cause no elections. Status requests, each of which blocked a thread on that node, are limited to 256.

**Cost.** Two operations on a concurrent map for each read and write.

**Test.** `UnhealthyNodeTest.leaderWithAnOverdueReadHandsOverAndRedirects` fails with the handover removed.
