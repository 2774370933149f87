# Less work and less waiting at a hot owner

**Problem.** One saturated partition delayed everything else on its instance. On ten 4-core virtual machines, with a fixed fleet and a rise of 8 s, one run each before these changes:

| Workload | Peak offered | Worst-window p99, read / write | The same for a session of 50 operations/s |
|---|---|---|---|
| `random --seed 7001` | 62,500/s | 8,716 / 8,782 ms | 171 / 598 ms |
| `random --seed 7002` | 62,500/s | 836 / 1,040 ms | 144 / 268 ms |
| `spark-v1 --directories 1` | 130,000/s | 4,620 / 4,325 ms | 342 / 692 ms |

In one second of the first run, an instance at 98% utilization ran 595 client operations and refused 2,355. Peers' requests had absolute priority.
No run collapsed for good on this small fleet: each backlog cleared within two seconds of the load's fall. That collapse was seen only with 80 instances.

## Admission

| Option | Verdict |
|---|---|
| Round robin by partition, then by sender | Rejected on paper: under general overload a light session waits for a round of thousands of partitions |
| By sender, then by partition | Rejected on paper: thousands of sessions with one request each make that a FIFO |
| **Each request is in both orders, which take turns** | Chosen. It is served early if its sender or its partition is light |
| A fixed share of turns for peers | Rejected on paper: a shape with more peer requests per operation than that share would fill their queue |
| **Peers first, up to eight queued requests per partition** | Chosen. Begun operations finish first, and a hot partition's excess shares the clients' queue |

Resolutions, outcome queries and wounds never queue. An intent asks for its outcome after 250 ms, so a queued resolution used to cause a further request.

Prepares are bounded at their sources by a semaphore per destination partition. A transaction that holds a lock never waits for a permit, which excludes deadlock.
Waking a waiter per reply, without permits, loses the wake-up when that waiter fails for another reason.

The gain of these changes has not been measured on separate machines, together or apart. `FairQueueTest` and `RenameScenarioTest` check the order and the bound.

## Directory times

A reader of a directory's time waited for every entry in doubt, and delayed later intents meanwhile. One frozen source therefore stopped all renames into that directory.

| Option | Verdict |
|---|---|
| Return the present while an entry is in doubt | Rejected: two reads after an acknowledged rename could differ |
| **Advance the time when the entry comes into doubt** | Chosen. Whoever sees the new time and then lists waits for the outcome. An aborted step leaves the time advanced |

The first version failed a failover test: recovering one intent now appends to the log, and the next recovered intent took that commit for its own.

## Confirmations, inspections and reclamation

A move of a directory across parents in `rename-directory` sent 3.8 confirmations, each of which waits for a commit, and made 2.8 commits in all.
Those for the operation's own partition now run inside it, as does the inspection of `rmdir`, and a delete removes a small cached subtree of its partition itself.
In the simulator, a rename, an `rmdir` and a recursive delete within one partition take one commit each, background work included.

Counts per second at 5,000 operations/s on four instances, one run each. **The second figure also includes affinity and splits**, which make most of this work local in the first place.

| Workload | Confirmations | Reclamation records | Commits |
|---|---|---|---|
| `pipeline` | 331 → 162 | 148 → 6 | 2,947 → 1,947 |
| `spark-v1` | 232 → 35 | 235 → 231 | 2,308 → 2,022 |
| `random --seed 7001` | 1,228 → 490 | 610 → 355 | 5,648 → 4,348 |
| `random --seed 7002` | 404 → 90 | 813 → 136 | 6,002 → 3,931 |
| `rename-directory` | 18,860 → 18,519 | none | 13,949 → 11,518 |

A reclaiming call waits 100 to 200 ms for a deferred commit, so 1,024 calls in flight allowed 5,000 to 10,000 directories a second. The window now grows to 8,192.
It shrinks by one per refusal, because halving let a single owner without budget hold it at its minimum.
After one simulated second of 20,000 deletes in one directory, the backlog took a further 2.0 s to clear with the old window and 1.0 s with the new, to the nearest 0.25 s.
The simulator charges no CPU time. The sustained rate on a real cluster, and the rate with hard links, were not measured.

Batching calls by partition was rejected: the subdirectories of a hot directory are spread over thousands of partitions.

## Not built

- **One phase at a hot destination.** An unsafe prototype saved that owner a third of its CPU time. The source's paths must be valid when the destination decides, which needs a new protocol, and a split now spreads that load.
- **No sharer for an absent entry.** An unsafe prototype saved 15%. `spark-v1` still makes about two fetches and two invalidations per task while its directories are not split.
- **Shared confirmations,** one in flight per ancestor. They would add up to a commit to a rename's latency.
- Reclaiming a directory that its owner never cached takes a store read, because a time repair does not adjust the creation time inside an intent.
