# A hung read of the secret file blocked token users for good

**Found by** a reading of [an earlier fix](bug-paused-namenode-accepts-revoked-token.md), as its cost.

**How it showed.** On a real cluster the secret file was replaced by a FIFO for 2.5 s, which hung the namenodes' reads. A create with a valid token was then refused until its deadline of 120 s.

**Cause.** Such a namenode rightly serves no token. But it kept its lease and its partitions, and direct clients keep asking an owner that answers.

**Fix.** A namenode exits after ten consecutive checks, a second apart, between which no read has completed in time. Its partitions move, and it is replaced. The same create then succeeded after 17 s.

**Mistake.** The first version tested the age of the last read. A tester's `repeated-pauses-end-healthy-namenodes` showed that ten pauses in quick succession then ended a healthy namenode, because each check ran before the read.

**Alternative.** An ejection would keep the process, but covers at most half of the fleet, and a read that hangs for good needs a new process.

**Cost.** A file system that holds every machine's secret and hangs for over 12 s restarts all namenodes. They served no token meanwhile.

**Tests.** Both of `SecretFileWatchTest`, seen failing before.
