# What many caches send

**Problem.** [On separate machines](many-clients.md), 250 caching clients had a p99 of 3.6 s where 10 without caches had 0.13 s. The suspect was the renewal of cache leases, which can grow as clients × instances.

## Method

A real run on six shared cores fell behind at 8,000 operations/s, and showed only an overload. So the benchmark's `pipeline` workers ran against the simulated cluster, 40 to a client and 6.25 operations/s each, and every message was counted.
For the faults, a copy of the simulator charged a namenode 25 µs for each packet in, 28 µs for each packet out and 38 µs for a request. That is the 200 µs per request of the real machines.
It has no fair queue, no cost per byte and no TLS, and reports no utilization to the balancer. The harness is not in the repository. Each figure is one seed, and **none is a measurement of real processes**.

## The counts

Messages per operation from 250 clients, 10 s after their start. Each of the first four rows has as many replies.

| | No cache, 12 instances | Caches, 12 | Caches, 40 |
|---|---|---|---|
| Requests | 1.02 | 0.64 | 0.68 |
| Renewals of cache leases | | 0.02 | 0.19 |
| Invalidations | | 0.19 | 0.18 |
| The instances' renewals at the coordinators | 0.01 | 0.08 | 0.17 |
| Horizon queries | 0.48 | 0.48 | 0.44 |
| Pings and routing requests | 0 | 0 | 0 |

**The suspect was wrong.** Each grant extends its lease, so a client of 12 instances hardly renews. So was the guess that the training lacks caching clients: it has two. The counts showed two other costs.

- **Every invalidation left a timeout**, which read the coordinators' clocks at its end, long after the acknowledgement. Cancelling it took their renewals from 4,785 to 742 a second with 12 instances, and from 10,773 to 2,432 with 40.
- **Five sixths of the invalidations concerned a range that nobody had asked for.** A small directory came whole with any lookup, and each new holder reset the count after which the others lose their range. So a shared directory's holders only accumulated.
  Now a directory that has had a conflict comes only with a second lookup between two changes of others, as a hot directory's time does. That took the invalidations from 0.19 to 0.09.
  A second `stat` of a present name brings the directory too, and requests went from 0.64 to 0.61. The count is per holder now, which was not measured apart.

## The collapse

Neither explains seconds. A freeze did. The benchmark's top directories share a partition, and with its owner **all caches lose the top of the tree at once**. The load should then be that without caches, which the model survives. It was far more:

- Each client fetched every missing ancestor as soon as it had missed it twice. The successor got 15,000 such requests a second, and its queue outlasted the leases that it granted.
- A client could no longer name the keys of its own mutations, so each of them invalidated its own cache: 41,000 invalidations a second.

250 clients and 12 instances at 62,500 operations/s, for 4 s, with that freeze after the first:

| Cumulative | Loops before the freeze: mean, busiest | p99 of reads / writes, ms | Backlog at the end |
|---|---|---|---|
| Unchanged | 71%, 86% | 1,252 / 1,227 | 25,898 |
| The two changes above | 63%, 82% | 1,185 / 1,223 | 25,560 |
| A mutation releases its keys by its directory's last known id; 13,000 invalidations a second | The same | 1,093 / 1,177 | 21,004 |
| One renewal in flight, instead of one each 100 ms | The same | 1,224 / 1,208 | 26,253 |
| **One fetch of an ancestor per partition, then a pause of nine times its latency** | 65%, 84% | 203 / 248 | 479 |
| A lookup of a name that the cache already holds brings no range | 65%, 81% | 39 / 76 | 478 |
| The owner advises a listing after a repeated lookup† | 56%, 62% | 27 / 73 | 314 |
| For comparison, 10 clients without caches† | 69%, 85% | 9 / 30 | |

† With the wider spacing of horizon queries, which came in between and has a part in the lower utilization.

The pause makes the load on the successor fall as its latency rises, whatever the number of clients. But it slowed the refill: 3 s after the freeze the caches had a quarter of their hits back, and with the listing nearly all.
The limit on renewals gained nothing here. It stays, because 1,000 clients could otherwise send a slow instance 10,000 a second.
The p99.9 was 232 / 455 ms, against 225 / 243 with 10 clients. Writes wait for the lost owner's cache leases, so the worst window of a freeze will stay above that without caches.

## The site's size still collapses

With 1,000 clients and 40 instances at 250,000 operations/s, the loops were 66% busy, and the busiest 85%.

| Frozen instance | p99 of reads / writes, ms | Backlog at the end |
|---|---|---|
| An ordinary one; 3 s | 121 / 148 | 14,545, rising since its replacement joined. The cause is unknown |
| The owner of the top directories; 4 s | 2,009 / 1,793 | 250,783, rising |
| The same, and a read goes to a replica while an ancestor is not cached | 2,006 / 1,794 | 140,855, falling for the last 0.75 s |

Without hits, the busiest input directory gets 12,000 reads a second, over twice what the model's instance serves. The caches had hidden that load, so the partition has no read replicas, and the planner's smoothed rates need seconds to add them.
Caching clients did not use replicas at all, because only an owner grants. Their pings of the slow instance, up to 6,000 a second, also take a third of its time.

What would remove it was not built: copies that outlive their owner, which a successor confirms by the partition's sequence; or replicas that are planned from the queued reads.

## Not built

| Option | Why not |
|---|---|
| One renewal for all instances, at the coordinators | Renewals are 0.21 per operation with 1,000 clients and 40 instances, and 0.46 with 40 clients and 200. A takeover would have to wait a whole lease from its revocation, 0.7 s after a freeze, and idle holders would get every invalidation. It is the largest cost of a cache from about 40 instances on |
| A home instance that forwards its clients' renewals | Instances² messages per interval, which is more than today's with 600 |
| The client gives up an unused range in its acknowledgement | It races with a grant in flight, and still costs the first invalidation |
| The owner refuses prefetches when it is busy | A refusal costs the same two packets |
| The client lists a directory by its own count of fetches | It cannot see conflicts, and would hold every name of the busiest shared directory |

A mount's lookups need handles, which no listing grants, and are not prefetches. So the pause and the listing do little for mounts, whose refill after a takeover was not simulated.

## The autoscaler

The fleet had stayed at one instance per four cores with its loops 97% busy. Their CPU time cannot tell a wait for the hypervisor from a wait for a core of the machine.

| Option | Verdict |
|---|---|
| Grow to the core count whenever the loops are saturated | No: 36 instances on 48 cores were worse than 24 |
| Grow to the core count times the loops' CPU share | No: it adds instances to a machine that is already full |
| The loop's run queue time | No: a tunnel's thread preempts it beside idle cores |
| **Saturated loops get one more instance for each two idle cores** | Chosen. The invokers already read `/proc/stat`. Growth ends when the cores are used, and every limit against [overgrowth](bug-autoscaler-overgrows-and-stays-collapsed.md) still applies |

On the machines of that run it allows about 24 instances. Only `AutoscalerTest` and `CpuMeterTest` have checked it.
