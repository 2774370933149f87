# Bottlenecks on the way to 250,000 operations per second

All runs: 4-core virtual machines whose traffic passes through a user-space tunnel, 10 to 35% CPU steal on
many of them, 20 µs for the first touch of a page, TLS on. Single runs, so only large differences mean anything.
Where a step lists several changes, they were measured together: a run took three minutes on 100 machines.

| Step | Symptom | Cause | Change | Result |
|---|---|---|---|---|
| 1 | 60,000 ops/s needed 22 instances at 321 µs each | A packet costs more than the operation in it, and the C2 compiler took 42% of an instance's CPU | Paced sends; less inlining | At 11,000 ops/s per instance, pacing alone took the loop from 69% to 54% of a core. Less inlining alone took compilation from 20 s to 11 s. |
| 2 | Ten instances saturated at 165,000 ops/s | Memory latency: walking a path was 19% of CPU | A memo of the entries that a path resolved through; two objects per entry instead of five | Path resolution 14.6% → 9.3% of samples. The entry layout was not measured by itself. |
| 3 | With autoscaling, the burst collapsed at 170,000 ops/s | A new instance took a full share within 6 s. It ran 256 requests per iteration at interpreter speed, missed renewals, lost its partitions, got them back and lost them again | Admission by time instead of by count, for peers' requests too; load given over 10 s; TLS classes in the AOT training | 250,000 ops/s on 31 instances; worst-window p99 1.2 s, 60 ms in steady state |
| 4 | With 10% cold reads, throughput fell from 130,000 to 60,000 while the fleet grew to 106 | Short timeouts fed the overload: fetches were resent after 120 ms, sharers expelled after 40 ms, handoffs became takeovers after 300 ms | Calls fail when the routing table drops their peer, and otherwise wait 1.5 s; no scale-out while leases lapse | Ceiling 215,000 on 44 machines; 250,000 on 51 |
| 5 | At 384 instances no lease was granted again | Every unanswered expulsion was repeated at every renewal, into an unbounded queue: the assigner's heap filled | A window of 24 queries, repeated only as fast as they are answered; a bounded queue that drops queries before renewals | No recurrence |
| 6 | A step from 378 to 600 instances on 44 machines stopped the service | Five JVMs started on each machine at once; each lapse closed connections, which cost new TLS handshakes | At most 12 starts per second beyond half the core count; calls fail without closing the connection; 91 machines | 600 instances at 60,000 ops/s, with 6 lapses in the run |
| 7 | p99 rose to about 1 s whenever instances joined, even at 40 ops/s each | Class loading and lambda linking on the first requests: about 0.6 s of the loop's first 5 s. JDK 25 cannot archive linked lambdas under ZGC | Each namenode runs every operation on private in-memory namenodes before it takes a lease | In the next burst (`write-heavy`), 29 instances joined and no second without an injected fault had a read p99 above 106 ms during the ramp |

## Wrong guesses

- Transparent huge pages would hide the memory latency. They changed nothing under ZGC.
- The serial collector would pause briefly with a 16 MiB young generation. It paused 22 ms.
- More instances would lower each one's CPU. Below about 8,000 ops/s per instance, utilization is per-packet cost, and it
  stays near 60% as the fleet grows.
- Short peer timeouts were needed to find a frozen owner's successor. The routing table already says when to look.
- Counting peers' fetches as partition load would remove the stalls of step 7. It is right, but the stampede's p99 stayed at 0.9 s.

## From e9138fa to 2336d6b

[Joining](joining.md), [path prefetches](path-prefetch.md), relayed invalidations and faster takeovers, together. Single runs on different machines; the later ones lost less CPU time to other tenants.

| Worst-window p99, reads / writes | Up to e9138fa | 2336d6b |
|---|---|---|
| `pipeline` | 330 / 446 ms and 1.3 / 1.4 s | 71 / 132 ms |
| `write-heavy` | 0.9 / 1.0 s | 214 / 367 ms |
| Separate clients | Saturated at 140,000 ops/s | 250,000 ops/s; 4.5 / 4.6 s |
| A ramp of 5 s | 10.7 / 10.8 s | About 12 s |
| 10% cold entries | 7.6 / 7.7 s on 24 store nodes, without faults | **Failed** on 20, with faults |
| Stampede: p99 before and during | 34 → 934 ms | About 62 → at most 106 ms per second |

**The failed cold run.** Read p99 was 70 ms even at 8,000 ops/s, and the store took 325 µs of CPU per operation against 105 when warm. Each node had about 10 GB of data, a
3 GB block cache and its heap in 16 GiB, so we suspect disk reads. The read budget of 200,000 per second was above what the store could serve, and protected nothing.
We did not measure the disks, and cannot exclude a regression, for example from more frequent snapshots.

**The failed run with 600 instances.** In the ramp's last seconds, two instances of one machine lapsed. From then on the rate of all generators decayed together, to half within
40 s, with few further lapses and nothing in the store's logs. That fits workers that accumulate behind a few partitions. Our guess is that the hottest results
directory, about 4,000 ops/s, exceeded an instance that has no optimizing compiler and a share of a core. A partition that was never acquired would look similar, and the
namenodes' logs were not kept. The autoscaler saw only the falling rate, and shrank the fleet to 408 during the backlog.

## Those two failures, on one machine

**Cold reads.** 100 million imported files, 8 instances, `stat --cold-fraction 1`, one run each. For the second column the table files were evicted from the page cache continuously.

| Store | Stats/s; store CPU for each | From disk |
|---|---|---|
| 1,024 open files per shard, 8 read threads as on 4 cores | 28,400; 426 µs | 16,300; 697 µs |
| 64 read threads | 31,700; 440 µs | 24,500; 602 µs |
| **Half of the descriptors for table files, 32 threads** | 33,800; 277 µs, with part of the files still evicted | 30,700; 310 µs |

The profile showed RocksDB opening and closing tables. An import leaves at least one file per partition: 2,731 per shard here and, by their size, over 2,000 in the failed run.
We take that and the eight threads for its cause; it was not repeated. Namenodes now spend more than the store, 360 µs per cold stat, and a third of that is collection under a full cache.
With 10% cold entries this machine held 100,000 operations/s at 231 / 208 ms without faults. A burst to 200,000 saturated its cores near 120,000 and left 754,000 operations unfinished.

**600 instances.** We could not reproduce the decay. One saturated directory on six instances without the optimizing compiler kept its owner and about 70,000 creates/s.
Reading the code gave two defects that fit it, each now a unit test:

- The autoscaler judged a stall by the median queue, so a backlog at one instance looked like falling demand.
- A partition above one share made its owner look slow, and the balancer could then move it to a newly started instance.

A wrong alarm on the way: 814 `mkdirs` seemed to starve for a whole run. They had only passed the `--timeout` of 3 s in its first seconds.

## What is left

- **Neither failed run has been repeated** on separate machines with these changes, nor has any other.
- **A lost instance of a small fleet** stalls more than 1% of a window's operations.
- **A cold path is resolved one name at a time**: four or five store reads and as many peer round trips. Ids do not follow from
  paths, so the reads cannot be parallel. Passing the request along the owners would halve the round trips.
- **Peer links grow with the square of the fleet**, and little is batched on them beyond 40 instances.
