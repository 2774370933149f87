# Commits: entries, syncs and packets

## Problem

The store took 21 µs per operation when saturated and 89 µs at 15,000 operations/s, against a floor of about 3. Two thirds of that were system calls, wake-ups and transport.
The proposals were one log and one sync for all shards of a node, fewer flows, and smaller outcome rows.

## Where the time goes

`StoreBenchmark` ran against three nodes with three shards, all on four shared virtual cores with up to 40% steal. These are single runs, in CPU time of all three nodes without their compilers.

| Commits/s | Cores | Event loops | Log threads | Applying, snapshots and flushes |
|---|---|---|---|---|
| 0 | 0.12 | 0.09 | | |
| 1,000 | 1.09 | 0.56 | 0.43 | 0.06 |
| 6,000 | 1.64 | 0.85 | 0.64 | 0.12 |
| 40,000 | 2.20 | 0.85 | 0.57 | 0.72 |

So a log entry costs roughly 0.5 ms whatever it holds: three syncs, six hand-offs and four packets. A commit adds about 6 µs on each replica, more than half of it in RocksDB and the sorting for it.
`pipeline` makes one commit per write and almost no store read. **The floor of 3 µs is not reached**, and no single item explains the gap.

## Options

| Option | Result | Verdict |
|---|---|---|
| Less inlining in a node's JVM | The compilers took 32 and 37 s of the nodes' first 83 and 79 CPU seconds. With the limits, 20 and 18 s. The other threads were no slower, under a varying background load | Kept |
| One read worker starts at a time | At 16,000 cached reads/s, 7,600 and 5,700 wake-ups/s of the workers became 3,500 and 4,000; 1.24 and 1.18 cores became 1.03 and 1.13. No gain once the cores were saturated | Kept |
| `O_DIRECT`, `O_DSYNC`, or smaller writes of the zeros ahead of the log | In a bare loop an append cost 40 to 76 µs of CPU time and two context switches in every variant. Direct writes saved 15% at most | Not built |
| One packet per proposal | See below | Removed |
| One shard instead of three | See below | Not the default |
| One log for all shards of a node | One shard bounds its gain from above, because that also saves the packets | Not built |
| Many outcomes in one RocksDB row | Writers' forwarding rows and departures share that table, and are overwritten, deleted and scanned, so a packed row would need its own merge rules in reads, cuts and backups | Not built |

### One packet per proposal

A busy leader proposes at fixed instants, so a commit that arrives earlier only waits there. In the commit "Send a client's commits just before the leader's next proposal", which the next one removes,
each result says how early its commit was. The client shifts the phase of its packets until one in 16 is late, and the partition's writes share a commit meanwhile. In virtual time that costs at most 0.35 ms, where a random phase costs 1.

Three policies alternated every 3 s in a local cluster of eight instances under `pipeline` at 100,000 operations/s, on 32 quiet cores. Its batch interval is 4 ms. Each cell has three runs.

| Policy | Mean commit, ms | TCP segments per operation, all roles | Commits per write | Median write p99 of a second, ms |
|---|---|---|---|---|
| One commit in flight, not counting the wait for it | 3.93, 3.88, 3.96 | 2.94, 3.05, 2.91 | 1.06 | 13.5 |
| **Eight in flight** | 3.88, 3.77, 3.68 | 3.00, 2.96, 3.03 | 1.05 | 12 |
| That, with one packet per proposal | 4.13, 4.11, 4.20 | 3.02, 2.90, 2.91 | 1.05 | 14 |
| Eight in flight, one shard | 4.06, 3.83, 4.04 | 2.93, 3.02, 2.96 | 1.05 | 13 |

**The guess that commits are a large share of the packets was wrong**, at least here. Writes also rarely meet in one of 8,192 partitions, so waiting merges none.
The phase may still beat the fixed gap of [`CommitPacer`](store-sizing.md) between machines, which was not measured.

### One shard

In those runs the store took a median of 27.6 µs per operation with three shards, and 19.5 with one, over all policies. Single windows ranged from 16 to 30, with one of 113.
Saturated, with eight commits in flight, the cluster served 219,000, 279,000 and 274,000 operations/s with three shards, and 255,000, 295,000 and 278,000 with one.
That is about 8 µs of a total of over 100. A shard is never split, so a store with one could never use a fourth node. `cluster init` therefore still writes one shard per node.

### The cost of pipelining under saturation

Eight commits in flight made 1.02 commits per write, and one made 1.01, with the same mean commit latency within 0.2 ms. The rates of that comparison are not usable: one in flight always had the first window,
and showed 310,000 to 420,000 operations/s, but that window also had the first, cold request for the metrics, whose delay probably inflates its count. On four shared cores, single runs gave 30,400 operations/s with one and 31,600 with eight.
The [earlier cost of 4 to 5%](commit-pipelining.md#under-saturation) is thus neither confirmed nor excluded.

## Packets by flow

Two instances and two generator loops ran `pipeline` at 20,000 operations/s on five shared cores, with three shards. `ss` counted the segments in one run.

| Flow, both directions | Segments per operation | Of which bare acknowledgements |
|---|---|---|
| Clients and coordinators | 0.67 | 5% |
| Clients and namenodes | 0.37 | 8% |
| Raft | 0.15 | 15% |
| Namenodes and coordinators | 0.10 | 7% |
| Namenodes and the store | 0.08 | 13% |

The queries are three quarters of the segments of the store and the coordinators together, so [they were cut](horizons.md#rounds-per-round-trip). The other flows are already paced, and the balancer keeps most of an instance's partitions in one shard.
Saturated at 330,000 operations/s on 32 cores, a store node uses 1.7 cores, and 0.7 more while it compacts: applying 0.6, the loop 0.4, flushes 0.25, snapshots 0.2 and the log 0.2. A coordinator uses 0.3.

## What is left

- An idle store uses 0.12 cores without namenodes. Raft's ticks are a sixth of that and the status polls about a fifth; the rest is 750 wake-ups a second.
- Under a long burst, [compaction](store-sizing.md#compaction) costs as much as everything above.
- Whether three 4-core machines carry 250,000 operations/s needs a run on separate machines.
