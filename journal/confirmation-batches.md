# Confirmations of common ancestors

**Problem.** `random --seed 7001` collapsed at 250,000 operations/s on 4-core virtual machines: throughput fell to 2,000 a second at a mean utilization of 0.4.
An instance with a single partition had 46,000 pending requests. Others then reached 114,000 and lost their leases in turn.

We counted requests in the simulator for 16 random seeds: 20 instances, 24 sessions, 5,000 operations/s and `namenode.split.rate=10`, for 3 s after a warm-up of 7 s.
A move of a directory between two shared directories confirms each ancestor between them (L8). Splits spread the shared directories' children, but their entries stay in one group.
In seed 7001 one partition got 0.163 confirmations per operation, which would be 41,000 a second at the peak, and no read replica can answer them.
A refused one was repeated within 12 ms. This fits the collapse, but the report does not name the partition, so it is an inference.

| Option | Outcome |
|---|---|
| One confirmation in flight for each ancestor | Rejected on paper: the rate still grows with the depth, and a shared request that waits for a lock can deadlock |
| Cache confirmations | Rejected on paper: L8 must hold without a clock |
| **One batch in flight for each partition, which never waits for a lock** | Chosen. An instance sends about one request per commit, whatever the rate of moves |

| Seed | Confirmation requests per operation at the busiest partition | Peer messages per operation | Rename p99, simulated ms |
|---|---|---|---|
| 7001 | 0.163 → 0.045 | 1.23 → 1.00 | 18 → 23 |
| 7002 | 0.055 → 0.041 | 0.51 → 0.48 | 17 → 23 |
| 5 | 0.074 → 0.037 | 1.69 → 1.52 | 20 → 24 |
| 8 | 0.088 → 0.024 | 0.79 → 0.67 | 18 → 20 |
| 10 | 0.161 → 0.070 | 1.25 → 0.98 | 18 → 28 |
| 12 | 0.134 → 0.032 | 1.49 → 1.28 | 18 → 19 |

These are single runs, and the second build also pipelines commits. Renames are slower at low load, because a move's first confirmation is sent alone and its others wait for the reply.
The first batch now starts at the end of the loop iteration, and only [unranked directories](directory-ranks.md) still need confirmations to move.
The delay after an overloaded peer's refusal now doubles. Its own gain was not measured. With ranks, [the burst no longer collapses](random-shapes.md#bursts).

## Other costs in the survey

- Prefetches of ancestors are the most frequent peer request in most seeds: up to 0.23 per operation with one job, and 0.86 with 1,000, where the caches were still warming up.
- Renames across partitions cost up to 0.13 prepares per operation, and as many resolutions.
- With one Spark job, a quarter of all operations are stats in one partition. `archival`'s reads send almost no peer message; its renames and deletes were not surveyed.
