# The whole site on separate machines

**Problem.** The site's sizes have never held together on a current version: 2.3 billion entries, 600 instances, 1,000 clients and 200 mounts, at 250,000 operations a second.

## Questions that one machine has left open

1. Do 10% cold entries of 2.3 billion hold at the full rate? One machine carried [80,000 ops/s on 10 million entries](cost-of-fixes.md#cold-entries-separate-clients-and-600-instances), which fit into its memory.
   The namespace takes 190 GB with three replicas, and the last run at that size did not finish. It needs 20 store machines for the disks.
2. Do two bursts to 600 instances finish, the return included? On 32 cores, 600 instances use the whole machine at 200 ops/s, and one of three runs never got there. The same fleet serves the stampede and the storm.
3. Do three store machines with the coordinators carry the full rate, and survive the loss of a zone at it? Three of 4 cores were [nearly full at a quarter](many-clients.md#the-quarter), because of packets that loopback does not have.
4. Do 1,000 caching clients and 200 mounts hold? Their generators alone need more than 32 cores. The quarter goes first again, after each change.

The first runs left these open:

5. With 42 machines for namenodes, 1,000 clients saturated the loops and the 12 generators' tunnels together. Do they hold with 78 and 40?
6. The two store machines that survived the loss of a zone were saturated, with a third of their cores stolen. Does a store of two machines in each zone recover in 10 s?
7. 60 mounts ran out of workers, on a store whose commits took 25 ms when idle. Where is the limit of 200 mounts on 40 machines?
8. Does the cold burst hold, now that a backlog no longer ejects each owner?
9. The fleet stopped at the 400 cores of its machines. Does it reach 600 on 150 machines, with generators that are not saturated?
10. Does the cold burst hold on store machines of 8 cores, where a host's other tenants leave enough?

All machines are virtual, with TLS, a round trip of 2 ms, and 4 cores unless stated otherwise. Bursts are the standard one, with a fault every 10 s. Pairs are reads / writes.

## Cold entries

20 store nodes, 3 coordinators, 48 machines for namenodes and 14 generators. The import of 2.3 billion entries took 195 s on the slowest store machine. A first attempt was refused, correctly, because the coordinators' machines did not exist yet and so could not be shown to be stopped.

| Build | Cold entries | Worst-window p99, ms | p50, ms | Wrong / unfinished | Server CPU, µs | Instances | Probe's p99, ms |
|---|---|---|---|---|---|---|---|
| 301c2db2 | None | 225 / 252 | 19 / 35 | 0 / 0 | 230 | 47 | 7 |
| 301c2db2 | 10% | 1,360 / 1,360 | 36 / 45 | 0 / 0 | 343 | 50 | 16 |
| 301c2db2 | 10% | 30,147 / 29,884 | 40 / 43 | 0 / 0 | 403 | 56 | 20 |
| f91acd66, on other machines | 10% | 21,758 / 21,627 | 51 / 57 | 0 / 0 | 411 | 58 | 44 |
| The same | 10% | Infinite | 109 / 103 | 0 / 71,305 | 400 | 57 | 40 |
| The same | 10% | 28,705 / 28,443 | 41 / 49 | 0 / 0 | 400 | 55 | 31 |
| f91acd66, store machines of 8 cores, 64 for namenodes, 20 generators | 10% | 1,286 / 1,294 | 34 / 42 | 0 / 0 | 407 | 67 | 19 |
| The same | 10% | 2,753 / 2,720 | 51 / 54 | 0 / 0 | 407 | 66 | 67 |

### A backlog that ejected each owner

The store had an idle core on each machine in both cold runs, and the loops were 70% busy. But the second run had 74 ejections, and six neighbouring partitions changed their owner over 40 times, every 0.75 s.
An ejection is a takeover, which stops its partitions for 0.3 s. The successor received their requests at once, with a cold cache, showed a queueing delay, and was ejected. Each worker that touched those partitions
joined the backlog, which reached 20,000 requests and lasted 36 s. The rule for one saturating partition did not apply, since none of them had half of the queue, and the executed load of a partition that is never served looks small.

| Option | Verdict |
|---|---|
| Count offered instead of executed load | The load report comes twice a second, and the ejection 0.2 s after the delay |
| Ignore the wait of retried requests | A refused request returns as attempt 1 |
| No ejection for delay within 5 s of any takeover | Built first. It failed the test of a successor that is really slow, and would blind the detector after every fault |
| The same, until the successor has once been normal | The backlog shows 0.5 s after the takeover, so the rule would race with it |
| **No third ejection of a partition's owner within 5 s** | Chosen. Two failed owners in a row point at the partition. The mark follows the partition: on the instance, it was lost when the balancer moved the partition |

In `FleetTest`, a delay that follows one partition ejects 2 of 20 instances in 5 s, against 11.

### One saturated store node

f91acd66 has that rule, and **its three runs were no better**. In the one that was examined the cascade was gone: no partition changed its owner more than 12 times, and no ejected instance had a delay over 82 ms.
Instead reads waited for seconds inside instances whose loops were 65% busy, and the store's reads stayed near 33,000 a second, against 45,000 before. These machines lost more time to their hosts, and in each run one store machine had about two of its four cores stolen and under half a core idle.
Only a shard's leader serves reads, so the likely cause is that one such machine holds up every worker that touches its shard. The store's CPU time per operation was also 10 to 20% higher.
That build lets level 0 grow to 16 files instead of 8, which may be the reason; the two were not compared on the same machines.

On store machines of 8 cores both runs kept up, and the store served 40,000 reads a second. That supports the cause, although those runs also had more of the other machines. Their tail was the slowest generators', which lost over two cores to their hosts:
the median generator had a read p99 of 913 and 627 ms. **The goal of twice the ordinary burst's p99 is still missed.** Reads from followers, which would let a shard avoid its slow machine, were not tried.


## The standard burst, and the size of the store

| Build | Store and coordinators | Machines for namenodes; generators | Worst-window p99, ms | p50, ms | Server CPU, µs | Instances | Probe's p99, ms |
|---|---|---|---|---|---|---|---|
| 301c2db2 | 6 and 3 | 100; 12 | 553 / 598 | 29 / 39 | 275 | 105 | 30 |
| 07e1dedf | 3 of 8 cores for both | 42; 12 of 8 cores | 131 / 301 | 15 / 52 | 170 | 44 | 11 |
| The same, at most 26 instances | The same | The same | 270 / 389 | 10 / 40 | 147 | 29 | 12 |
| The same, at most 26 instances | 3 of 4 cores for both | The same | 7,471 / 7,832 | 12 / 99 | 142 | 28 | 11 |
| f91acd66 with the [limit on ejections](#a-thousand-clients), which made one | 6 and 3 | 78; 40 of 6 cores | 49 / 88 | 5.5 / 19 | 230 | 64 | 9 |

No operation was wrong or unfinished. The rows are on different machines, except the three of 07e1dedf.

- **The fleet grows to about one instance per machine**, whatever their number. With 100, each of the 12 generators sent 58,000 TCP segments a second through its tunnel, and the latency was worse than with 44. With 40 generators a large fleet did no harm.
- **Three store machines of 8 cores carry the burst**, although two of them lost up to half of their cores to their hosts. Three of 4 cores had a third of a core idle, half of their busy time in the kernel, and a backlog that cleared 4 s after the peak.
  They already had [paced queries](horizons.md). `store.batch.interval=5ms` with `coordinator.query.rate=4000` was not tried.
- **The bill.** With one core for each instance, a day with two one-hour bursts takes 576 core-hours for that store and 308 for 10 to 44 instances: 884, against the goal of 600 and 1,632 for a fixed fleet. The 42 spares hold 8.5 GiB and no core while suspended,
  but each is trained again every 15 minutes for about 32 CPU seconds, which is 36 core-hours a day. A store of 4-core machines would give 596.

## A lost zone at the full rate

One of three zones was cut off silently, lost its power a second later, and returned after 20 s. No operation failed or was wrong.

| Store machines | Longest operation | p99 normal again | Redundancy |
|---|---|---|---|
| 1 of 8 cores in each zone, with the coordinator; no other fault | 37 s | Not before the zone had returned | Two shards after 9 s, the third after 28 s |
| 2 of 4 cores in each zone, coordinators apart; a namenode fault every 10 s | 5.9 s | After 8 s: 47 / 150 ms, against 20 to 55 / 50 to 70 before | All shards at the first check, 30 s after the return |

In the first run the partitions had new owners within 2 s, and a few within 6. But the two surviving store machines had a third of their cores stolen and one idle, and every quorum now needed both. The median commit went from 30 to 170 ms,
and the service ran at 60 to 95% of the load. Some writes waited for 35 s while most took a few hundred milliseconds; the commit windows' fair queue is the suspect, and was not examined. **Size the store so that two zones carry the peak.**

## A thousand clients

`pipeline --clients nodes` with `client.cache.mode=leased`, after the changes of [cache-traffic.md](cache-traffic.md). No answer was wrong.

| Build | Machines for namenodes; generators | Worst-window p99, ms | p50, ms | Unfinished | Ejections | Server CPU, µs |
|---|---|---|---|---|---|---|
| 2b11688a | 42; 12 of 8 cores | 24,642 / 24,642 | 2,966 / 2,703 | 5,569 | 36 | 350 |
| f91acd66 | 78; 40 of 6 cores | 5,145 / 5,145 | 9 / 33 | 0 | 76 | 388 |
| The same with the limit on ejections | The same | 4,981 / 4,882 | 10 / 29 | 0 | 44 | 382 |

**The goal, 1.5 times 49 / 88 ms, is missed by far.** An instance saturates near 4,000 requests a second when each arrives in its own packet, so 42 machines are too few. On 78 the rate holds, and quiet seconds of the peak have a p99 of about 90 / 180 ms.
The tail comes from lost instances: after one of them, a successor had 25,000 pending requests and refused 42,000 a second. The simulator shows the same when the owner of the top directories freezes.

Ejections looked like the cause, since each replaces a warm instance by a compiling one. The commit "Try one ejection for delay per probation in a busy fleet" halved them and changed nothing else, so the next commit removes it.
Not tried: replicas of the busiest directories before their owner fails, and one lease for all instances.

## Two hundred mounts

`tasks --max-file-bytes 4096` with `client.cache.mode=leased`, five mounts on each generator, and the [change to path walks](busy-directories.md). A task is 147 system calls. No answer was wrong.

| Build | Mounts; workers | Calls a second | p99, ms | p50, ms | Unfinished |
|---|---|---|---|---|---|
| 2b11688a | 60; 2,400 | Saturated near 50,000 | Infinite | | 5% |
| f91acd66 | 190 of 200; 8,000 | 56,000 for 25 s | 69 / 180 | 0.6 / 22 | 0 |
| The same run | | Rising to 113,000 in 25 s | 162 / 344; worst window 233 / 537 | 0.7 / 23 | 0 |

The first run's store machines had 3 of 8 cores stolen, and a commit took 25 to 40 ms. A task then took 10 s, and the workers ran out. An earlier attempt failed in its setup, for which 30 s were too few.

In the second run one mount was frozen for 5 s and another killed and restarted. Their two generators are reported apart: no wrong answer, and 37 of 1,678 tasks unfinished. The rates above are those of the other 38.

**250,000 calls a second were not offered, because one partition would not carry them.** It holds the run's shared directories and gets about 9 requests a task: 3,600 a second and two thirds of a core at 56,000 calls,
and a saturated instance at the end of the ramp. Read replicas do not serve caching mounts, and a split moves no old name. The split policy's limit of 6,000 operations a second for a partition also assumes batched requests.

## Hundreds of instances

`autoscaler.target.rate=417`, and two bursts of 60 s and a peak of 20 s in one run.

| Build | Machines for namenodes; generators | Most instances | Worst-window p99, ms | p99 of each peak, ms | Unfinished | Return |
|---|---|---|---|---|---|---|
| 301c2db2 | 100; 12 | 461 | 4,260 / 4,227 | 3,817 / 3,785 and 1,335 / 1,311 | 0 | 88 and 141 instances after 65 s |
| f91acd66 | 152; 30 | 608 | 33,554 / 33,554 | 32,244 / 32,244 and 25,297 / 25,297 | 0 | 70 and 59 instances after 90 s |

In the first run the autoscaler stopped at the machines' core count, as it does while there is a queueing delay. The loops were a third busy; each generator sent 80,000 segments a second and each coordinator 100,000, and the median generator's read p99 in the second peak was 256 ms.
Scale-in takes two steps of about 35 s, because hundreds of idle instances together look like the load of 90. An attempt between the two produced nothing: its script reached the machines 55 s late, and the generators' setup missed its deadline.

**With 600 instances both bursts finish, but the service carries only 130,000 to 180,000 ops/s.** The loops were a fifth busy, and stores and generators had idle cores. Each coordinator sent 95,000 to 120,000 segments a second, with two cores in the kernel and under one idle,
which is the most that any of these machines was seen to send. Every operation needs their answer, so they are the likely limit. The query rate is capped, but each instance's renewals and reports are not. The fleet also started at 123 instances, which the setup had requested, and neither return reached 10.

The stampede and the storm ran on the first row's machines and build, beside `pipeline` at 10,000 ops/s:

| Scenario | Result | Goal |
|---|---|---|
| 20 to 500 instances in 30 s | Store reads went from 73 to 107 a second, 1.47 times. All entries were cached before, so both figures are small | 1.5 times |
| All 500 killed at once | The longest stall was 1.8 s, and latency was normal after 20 s | 30 s |
| A write to a directory with over 400 sharers, none frozen | 86 to 210 ms in 8 writes | |
| One frozen | 325, 352 and 594 ms | 350 ms |
| 20 frozen | 494 and 2,649 ms | 350 ms |

The storm began 40 s after its 420 instances had been requested, and its own load had a backlog of 5 s from the start, which took 40 s to clear. The instances were probably still compiling. It was not repeated.
