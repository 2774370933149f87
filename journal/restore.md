# Interrupted restores

**Problem.** Namenodes that started after an interrupted restore served the partial namespace. Only the manual warned of it.

| Option | Verdict |
|---|---|
| A file in each data directory | Changes their format, and does not cover PostgreSQL |
| A check in `cluster up` alone | Other deployments start their roles directly |
| A namenode reads a flag when it starts | A lagging replica may answer that read |
| A flag in the partition header, checked in the result of each claim | Chosen. A claim is never stale and already returns the header. Existing headers lack the field, which means complete |

The root's partition is flagged first and cleared last, and every path resolves through it. That alone would leave background work
running elsewhere: a restored rename intent would be aborted if its decision is not restored yet. So each partition is also flagged
atomically with its first rows. Clearing the flags costs one more claim and commit per partition.

`backup` refuses a flagged store, because restoring that backup would clear the flags of a partial namespace.

**A stale epoch.** Repeating a restore just after the store had restarted failed with "another process claimed partition 0", in two
of three runs of `BackupIT` on 32 cores and never on two. The epochs came from a replica that had not yet applied its log. They now
come from a claim that cannot succeed, which passes through the log.

# Intents of the original cluster

**Problem.** After 4 of 8 restores of backups taken under load, some directories could not be listed. A restore restarts the epochs near 3, and an undecided
intent names the epoch of its source in the original. An owner with a lower epoch took itself for replaced, and never answered the query. The test's
source cluster was new, so its epochs were lower still.

| Option | Verdict |
|---|---|
| Restore the epochs | A claim raises an epoch by one, existing backups have none, and restored clusters stay broken |
| Resolve the intents in the restore | A second implementation of applying an intent, and restored clusters stay broken |
| **Answer after a fence** | A commit that succeeds proves that the owner is the latest, whatever the query's epoch. A replaced owner still refuses |

A restored cluster may issue a transaction id again, if its allocation was not durable at the cut. Raising the id counts in the restore turned out to be
unnecessary: a participant refuses to prepare under the id of an intent that it holds, and a decision names its intent.
