# Store: engine and structure

## Problem

At 600 instances each namenode has little to batch, so the store must take about 100,000 small,
fenced, replicated commits a second, and lose a leader for less than a second.

## Engine

Throw-away programs ran one fenced commit of one entry on three replicas, with fsync. These are
single short runs on a shared machine, so only the ratios matter.

| | JRaft + RocksDB | Ratis + RocksDB | PostgreSQL | Ignite | MongoDB |
|---|---|---|---|---|---|
| Commits/s | 124k | 118k | 22k | 5k | 3k |
| CPU µs per commit, all replicas | 43 | 48 | 338 | 1,350 | 2,721 |
| Outage with a frozen leader | 0.2–0.3 s | 0.5–0.6 s | 7.4–8.8 s | 6.7–8.1 s | about 6 s |

Both Raft libraries had a 150 ms election timeout. Ratis returned stale data from a resumed leader in
9 of 10 rounds, and JRaft in 0 of 30. JRaft was chosen.

## Structure

These choices were reasoned, not measured against their alternatives.

| Choice | Instead of | Why |
|---|---|---|
| JRaft over Spate's transport | Its Bolt RPC | One authenticated listener, and no Hessian deserializer |
| Recycled segment files as the log | JRaft's RocksDB log | An append is one write and one fdatasync, with no memtable and no compaction |
| No RocksDB write-ahead log; rebuild from the snapshot at every start | Storing the applied index | One recovery path, which every restart exercises |
| Partition states in memory, saved with the snapshot | One more put per commit | A quarter fewer puts, and claims never touch RocksDB |
| Checkpoint while the log is applied | Pausing for the flush | Mutations are blind writes, so replay over newer rows converges. Reads wait until it has |
| Reads name an epoch and a sequence | ReadIndex | No round trip to a quorum. The owner is the only writer, so it knows what it must see |
| Results matched per operation | One reply per request | A shard without a leader does not delay the node's other shards |
| A slow write asks the replicas who leads | Resending it | A resend to a leader that is merely overloaded doubles its load |
| Table files built by the client, sent through the log | A side channel to each replica | Compression happens once, and failover and catch-up need no new code |

The leader verifies a table file before proposing it. A corrupt one in the log would stop all three
replicas at every restart.
