# A PostgreSQL store

**Problem.** Some teams would rather keep the only copy of a namespace in a database that they already
operate. 600 namenodes cannot each hold connections, and earlier experiments showed three traps: a
cancelled commit returns success unreplicated, a restart exposes unreplicated rows, and a deposed primary
serves stale reads.

## Design

Store nodes stay, as stateless batching front ends.

| A batch of commits as | Verdict |
|---|---|
| `SELECT FOR UPDATE`, writes, `COMMIT` | A frozen node holds row locks until a timeout. Not built. |
| A stored function | One round trip, but the epoch rules would exist a second time, in SQL. Not built. |
| Read the states, then one compare-and-set statement | Chosen. Two round trips, no lock between them, and `PartitionRules` decides. |

Treating the cancellation warning as a failure is not enough: the client resends, the repeat sees the
unreplicated row, and would be acknowledged. So a repeat rewrites the state too, and waits for the standby.
That closes the restart trap as well. `PostgresFaultTest` runs both. Reads carry the owner's epoch and
sequence, so a server that lacks an acknowledged commit does not answer them. A deposed primary that keeps running was not tested.

Letting every node call itself the leader is safe, but the store client follows any node that says so
once a call is 200 ms old, which would multiply the load on a slow server. So nodes poll one another and
defer to the first that answers.

Mistakes: an empty snapshot name makes PostgreSQL 15 report an I/O error, so a read of a dropped cut was
retried forever. And cut reads were one transaction each, so fsck of about 110,000 entries in 8,192
partitions took over 10 s; they are batched now (not measured by itself).

## Comparison

[The earlier measurements](earlier-measurements.md#postgresql-against-the-default-store) have the conditions. Runs alternated, at 20,000 operations/s. Cores are sampled from
`/proc` over the measured 10 s. The JVMs were 20 to 45 s old, so compilation is in every figure.

| Run | PostgreSQL + nodes, cores | read / write p99, ms | Default store, cores | read / write p99, ms |
|---|---|---|---|---|
| `pipeline` 1 | 2.25 + 1.08 | 22 / 79 | 2.59 | 32 / 78 |
| `pipeline` 2 | 2.79 + 0.98 | 9 / 41 | 2.72 | 26 / 68 |
| `pipeline` 3 | 2.53 + 1.04 | 16 / 50 | 2.68 | 29 / 68 |
| `spotify` 1 | 1.36 + 0.61 | 5 / 13 | 1.65 | 3 / 8 |
| `spotify` 2 | 1.46 + 0.59 | 3 / 13 | 1.49 | 6 / 12 |
| `spotify` 3 | 1.29 + 0.56 | 8 / 15 | 1.40 | 4 / 10 |

Unbatched, PostgreSQL had cost 8 times the CPU per commit. Behind a batching node it costs about 1.3 times,
and its `pipeline` p99 was the lower one in two runs of three, on a machine too busy for latency to
mean much. Saturation was not measured. The default stays because of size: 228 bytes per imported entry
against 28, and a bulk import of 80,000 entries/s against 1.1 million.

All five chaos scenarios passed on it, with a clean fsck each: `random` for 60 s, `random` with only store
node kills and freezes, `storm`, `zombie`, `subtree` and `stampede`, on 3 to 6 instances, 870,000
operations in all. So did 40 s of `random` with three immediate restarts of the primary, where the slowest
operation took 6.7 s.

## Settings that change at run time

With the standby stopped, clearing `synchronous_standby_names` released the waiting commits without a warning, and a promotion lost them. Nodes had checked the setting only at their start.

| Check | Verdict |
|---|---|
| The setting, in the commit's statement | It can be cleared while the commit waits |
| The setting, after the commit | It can be cleared and set again, so `pg_conf_load_time()` must be unchanged too. Chosen |
| A synchronous standby's `flush_lsn`, after the commit | Chosen as well: sessions see a new setting before the checkpointer makes commits wait. It needs `pg_read_all_stats` |
| Without that role, accept any row of `pg_stat_replication` and warn | Built, and removed: the row could be an asynchronous standby or a base backup. The role is now checked at the start and after each commit |

Requiring that role would have stopped existing installations, so without it the check sees only that a standby is connected. That leaves the moment between a reload that sets the
setting and the checkpointer's reaction. The same query checks `fsync`, `synchronous_commit` and unlogged tables. It adds a round trip to each batch, and
sometimes a wait for other sessions' later commits. The comparison above predates it.
