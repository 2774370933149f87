# The control loop

## Problem

A stress test on 10 shared cores found three faults in the loop that sizes the fleet and assigns its partitions.

- **Utilization was the loop thread's CPU time.** Loops with thousands of pending operations reported 0.2 to 0.6, because they waited for cores. The autoscaler then blamed the store,
  and sends were batched least when CPU was short. The demand counted only executed operations.
- **Ejections removed capacity that nothing replaced.** One instance owned all 8,192 partitions while two idled on probation.
- **The balancer oscillated.** One instance went from 267 to 2,791 partitions without a fault. A spare that was still compiling got 2,048 within two seconds, and p99 reached 4.4 s.

## Causes and changes

Each row but the last two has a test that fails without it. None was timed by itself.

| Cause | Change |
|---|---|
| CPU time omits preemption and steal | Utilization is the time outside the blocking poll. CPU time still decides whether loops are starved, whether more of them could help, and scale-in |
| A fleet that falls behind executes less | The rate adds the backlog's growth, and refusals up to the executed rate. Counting first attempts failed on paper: a refused request returns as attempt 1 |
| Small packets keep a loop 75% busy at a third of its capacity, so an idle loop no longer reveals a slow store | The store is the bottleneck if operations wait longer for it than for their instances |
| A probation ended only by time | It ends when the fleet lacks the headroom that an ejection needs. One predicate decides both, so that they cannot alternate |
| A spare's warm-up counted from its start, which included its suspension | It counts from the resumption |
| A hot partition's weight had a slope of 4 between 40% and 60% of a share | It has an instance of its own from 60%, and until it falls below 40% |
| A saturated instance executes less, so its partitions looked light, and it was given more | It receives none |
| When a frozen instance returned, noise in the delays chose which instance drained | One without partitions drains first |
| A draining instance without partitions had a capacity of 95% | It receives none |
| Handoffs from an ejected instance queue behind its backlog | An ejection is a takeover. On af1979db, with an instance stopped for 80 of every 100 ms, the worst second's p99 was 332 and 375 ms, against 1,581 and 1,720 |

## What a fault costs

These are single runs on a quiet 32-core machine: `pipeline` rose to 100,000 operations/s in 18 s with 40,000 workers, and an instance was killed or frozen every 10 s. They precede horizons, and in the table
the lease gate was switched off to approximate those. A temporary counter recorded the reads above 10 ms. A window's p99 is below that with at most 6,400 of them.

| Variant | Slow reads in the second of each kill; each freeze | Worst-window p99, ms | CPU per operation, µs |
|---|---|---|---|
| **10 instances** | 1,400, 2,100; 15,000, 10,200 | 32 / 75 | 211 |
| 6, which grew to 9 | 1,200, 10,800; 32,000, 13,100 | 179 / 196 | 192 |
| That, with a lease of 120 ms | 1,700, 4,400; 35,400, 19,600 | 134 / 157 | 197 |
| 6 trained ones, which grew to 9 | 700, 4,600; 22,900, 12,600 | 128 / 159 | 181, after the trainings |
| That, and a trained spare takes the first lost share | 7,600, 3,000; 13,500, 18,900 | 291 / 346 | 180, after the trainings |
| 6, and an untrained spare takes each lost share | Most reads, for up to 15 s | 10,289 / 9,765 | 229 |

**The frozen share is not the problem.** A tenth of the load for 0.3 s is 2,000 reads. But from 300 to 500 ms after a freeze, nearly every read of the fleet is slow. In those 200 ms the survivors run the backlog on empty caches:
new requests wait in the admission queue, and the store's worker threads use four times their usual CPU time. A kill has no backlog, and no such period.
A profile had the loops on a core for only about 80% of that time, so this may not be the whole cause; the machine was nearly full.

- **Moving each partition once lost.** Commit "Give lost partitions to a warm spare, and end probation in a shortage" holds the table for up to 100 ms, and gives the whole share to the resumed spare.
  That second's read p99 was 461 ms, against 19 ms with five survivors as successors. The handoffs that it saves cost less: 4,400 slow reads in three seconds.
  An untrained spare needed 3 to 11 s, was ejected, and so was each spare after it. So the survivors take over, and the replacement gets warm partitions by handoff.
- **Fewer, busier instances** save 9% of the CPU time, but a lost one is a larger share, and the others have less time for it. The minimum and the overshoot stay. On separate machines they were not compared again.
- **A shorter lease** gained nothing.
- **Deoptimization was a wrong guess.** The compilers use 2 to 5 cores just after a freeze, but only 4% of the loops' samples were newly in the interpreter. With `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` in every process,
  the freezes had 23,400 and 16,200 slow reads, against 26,500 and 12,900. No safepoint in those seconds took over 7 ms.
- **Not built:** pacing the takeover. It would protect the other nine tenths, but lengthen the lost tenth's stall towards its bound of 600 ms.

With these changes, the eight runs to 100,000 or 250,000 operations/s that printed their events and gave no share to an untrained spare ejected no instance for its delay.

## Open: growth on a full machine

A run to 250,000 operations/s had a worst window of 561 / 606 ms. Its rate grew the fleet from 10 to 15 with untrained spares, and four seconds without a fault then had a read p99 of 500 to 635 ms, at under 200,000 operations/s.
The later seconds at the peak had as little as 30 ms. Two remedies were not measured: holding a half-busy instance's share while it compiles, and a higher `autoscaler.target.rate` for `cluster up`.

## One shard for each instance

Three instances at 4,000 operations/s exchanged 1,181 segments a second with the store when each began with one of three shards, and 1,267 when each had a part of all three. CPU time did not differ. These were single runs on four
overloaded cores, where batches are large anyway, and the balancer moved some partitions. That shows too little to constrain the assignment beyond its contiguous ranges.

## The idle cluster

Eight idle instances and their cluster used 1.44 cores in 6,800 wake-ups a second, and later 1.00 in 3,600, on a machine with a load average above 60. The target is 0.5.
Most of that gain is from the collector's survey and from the coordinators' loop serving its own sockets. Reading the process's CPU time for each heartbeat had been 12% of a coordinator's samples; it is now read twice a second.
Left are the coordinators with 0.31 cores, the namenodes' loops with 0.23, compilers with 0.16, the store with 0.14, and the invoker's poll for exits with 0.05. Most of the first two is lease renewals.
Fewer renewals would shorten the pause that an instance survives, so their rate stays.

Ten idle instances and their cluster on 32 quiet cores used 0.52 to 0.57 cores without the compilers, in six samples 28 to 100 s after the start: the namenodes' loops 0.14 to 0.18 and their collectors 0.07 to 0.10,
the coordinators 0.13 to 0.16, the store 0.10 to 0.12, and the poll for exits 0.03 to 0.05. The compilers added 0.25 after 100 s. Two fifths of the coordinators' and the store's samples are polls and sends, and no method of the product exceeds 3%.
Keeping the files of `/proc` open would save the poll about 0.02 cores, and was not built.

## Training and the night

With `instance.training=true`, 10 instances and their spares trained on about 17 cores while the fleet served 3,000 operations/s. A second's p99 was 3 to 11 / 10 to 19 ms, and 2 to 4 / 7 to 9 ms afterwards.
Later spares start on the machines with the fewest instances, so this is mostly limited to a cluster's first half minute. Nothing was changed.

## The stall of 200 instances

af1979db once stalled for 23 s with 200 fixed instances that were still compiling, where eca71bdc had a p99 of 0.6 s. **The cause is not proven.** Ten instances on four cores did not reproduce it: af1979db had 2 s and
7 ejections, and eca71bdc 10 s and 2. The last row above shows a likely mechanism. af1979db ejects while the median instance waits up to 50 ms for a core, and for lapses that all instances share, and its untrained spares got a full share at once.
So its outlier tolerance, its limit on joins and its session per namenode were not taken.
