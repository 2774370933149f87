# The elastic burst

The autoscaled fleet had a worst-window p99 of seconds in the standard burst. This file has the whole-system runs; each mechanism has its own file.
All runs are on 61 virtual machines of 4 cores, as in [the results](../docs/scale.md#the-standard-burst). Different tables used different machines unless stated.

## The cause

We expected cold instances and late handoffs, so we expected a fixed fleet to be fast. Reports first had to name the slow instances of each second. At 6342588:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| pipeline-no-fault-1 | 1679 / 1991 | 13.0 / 34.8 | 5964 | 0 / 0 | 230 | 52 / 1.079 | 7.6 / 46.8 |
| pipeline-1 | 1851 / 2064 | 12.5 / 32.5 | 5964 | 0 / 0 | 207 | 47 / 1.058 | 5.8 / 41.7 |
| pipeline-fixed-1 | 3637 / 3850 | 11.1 / 30.3 | 9699 | 0 / 0 | 182 | 41 / 1.006 | 5.3 / 34.3 |
| snakemake-1 | 2474 / 2441 | 9.3 / 25.1 | 5734 | 0 / 0 | 90 | 19 / 1.054 | 4.8 / 33.5 |
| spark-v1-1 | 3031 / 3129 | 13.9 / 53.0 | 7635 | 0 / 0 | 196 | 46 / 1.062 | 4.8 / 37.4 |

The guess was only half right: 40 fixed instances that had seen only the night's load were worse. Most seconds above 500 ms came from the same four of 40 machines in every run.
Such a machine is normal when idle. Under load its lease renewals take 50 to 100 ms instead of 4, from CPU steal, while its event loop uses only 0.4 to 0.7 cores.
The assigner needed 5 s to react, and then gave it work again. One machine's 2.5% of the load is more than the slowest percent.

The changes are [outlier ejection](outliers.md), [the autoscaler](autoscaler.md), [spares](spare-pool.md), [affinity](affinity.md), [fragments](fragments.md),
[admission](hot-owner.md), [takeovers](takeover-stall.md), [handoffs](pipelined-handoffs.md), [the store's Raft](store-raft.md) and [flushing](send-pacing.md).
They were built at the same time. Only affinity was timed alone in repeated, alternating bursts, so the others' shares of the gain are unknown.

## Intermediate runs

These three series, and the final `pipeline` and Spark runs, used the same machines.

At d104010:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| cromwell-1 | 83 / 111 | 6.5 / 16.5 | 1073 | 0 / 0 | 177 | 45 / 1.226 | 3.2 / 27.5 |
| pipeline-1 | 103 / 163 | 6.7 / 18.8 | 1450 | 0 / 0 | 167 | 42 / 1.445 | 2.8 / 18.8 |
| spark-v2-1 | 360 / 387 | 7.5 / 24.2 | 1892 | 0 / 0 | 185 | 51 / 1.212 | 2.8 / 11.9 |
| snakemake-1 | 9830 / 9830 | 7.3 / 24.7 | 13238 | 0 / 0 | 168 | 44 / 1.369 | 2.5 / 15.0 |

The fleet shrank during the rise or at the peak, from 40 to 28 for `pipeline` and to 21 for `snakemake`. One `snakemake` partition then carried 40,000 to 70,000 ops/s, and the outlier policy
ejected each of its owners in turn, every 0.4 s. Scale-in now waits for 60 s after a rise, and an instance is not ejected for its load.

At b2e0eb2:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| spark-v1-1 | 9568 / 9503 | 13.4 / 46.6 | 14746 | 0 / 0 | 231 | 50 / 1.221 | 9.7 / 40.4 |
| pipeline-1 | 72 / 175 | 6.6 / 20.6 | 881 | 0 / 0 | 185 | 44 / 1.277 | 8.0 / 43.3 |
| random7001-1 | 11207 / 11272 | 33.0 / 95.7 | 20972 | 0 / 0 | 304 | 49 / 1.322 | 7.0 / 52.7 |

At a1f0c35:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| snakemake-1 | 139 / 177 | 6.4 / 20.1 | 598 | 0 / 0 | 123 | 36 / 1.258 | 9.1 / 39.7 |
| spark-v2-1 | 1020 / 1204 | 6.9 / 19.6 | 2949 | 0 / 0 | 181 | 50 / 1.288 | 3.3 / 16.9 |
| pipeline-1 | 255 / 274 | 7.1 / 18.9 | 1106 | 0 / 0 | 171 | 44 / 1.311 | 2.4 / 12.8 |
| spark-v1-1 | 3555 / 3490 | 9.7 / 36.6 | 8913 | 0 / 0 | 201 | 48 / 1.151 | 1.9 / 11.4 |

Both of those had **cold spares**, by accident: a change to the training made it fail with a permission error, and no test runs the whole training. They are the nearest thing to the pool's own gain.
With cold spares, a replacement on a slow machine collapsed at once, and once kept its partitions for 8 s. With the training repaired and such an instance always ejected,
`spark-v1` fell from 3,555 to 90 ms, and `spark-v2` from 1,020 to 48.

## Against the code before these changes

Commit efbc9cc alternated with the final `pipeline` runs, which gave 60 / 121, 42 / 72 and 59 / 115 ms:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| pipeline-old-1 | 4325 / 4555 | 13.4 / 38.4 | 10486 | 0 / 0 | 248 | 62 / 0.973 | 9.2 / 188.4 |
| pipeline-old-2 | 1884 / 2015 | 13.8 / 39.2 | 4096 | 0 / 0 | 231 | 56 / 1.033 | 4.5 / 26.4 |

The series ended early, so the old commit, the fixed fleets, `cromwell` and `snakemake` have two runs instead of three.

## All runs of 24b9ca0

The fixed fleets had 40 instances. `cromwell` and `snakemake` ran on a second set of machines, whose round trip was slower.

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| cromwell-1 | 147 / 162 | 9.2 / 20.5 | 700 | 0 / 0 | 133 | 38 / 1.297 | 12.6 / 83.5 |
| cromwell-2 | 160 / 179 | 8.4 / 23.8 | 668 | 0 / 0 | 138 | 37 / 1.262 | 7.1 / 40.4 |
| cromwell-fixed-1 | 83 / 164 | 8.3 / 25.5 | 766 | 0 / 0 | 139 | 42 / 1.01 | 7.6 / 52.0 |
| cromwell-fixed-2 | 58 / 126 | 9.4 / 25.9 | 840 | 0 / 0 | 134 | 42 / 1.005 | 6.3 / 30.8 |
| pipeline-1 | 60 / 121 | 8.2 / 22.4 | 1016 | 0 / 0 | 144 | 41 / 1.291 | 2.1 / 25.0 |
| pipeline-2 | 42 / 72 | 7.7 / 19.1 | 494 | 0 / 0 | 150 | 38 / 1.269 | 2.7 / 17.5 |
| pipeline-3 | 59 / 115 | 8.3 / 24.4 | 684 | 0 / 0 | 146 | 37 / 1.29 | 4.5 / 32.4 |
| pipeline-fixed-1 | 64 / 115 | 6.8 / 19.1 | 1065 | 0 / 0 | 152 | 43 / 1.015 | 1.8 / 10.6 |
| pipeline-fixed-2 | 82 / 126 | 8.6 / 23.4 | 778 | 0 / 0 | 147 | 43 / 1.013 | 3.3 / 18.8 |
| snakemake-1 | 55 / 88 | 7.0 / 21.1 | 518 | 0 / 0 | 121 | 37 / 1.268 | 6.5 / 26.5 |
| snakemake-2 | 145 / 173 | 7.8 / 26.5 | 717 | 0 / 0 | 111 | 37 / 1.271 | 9.7 / 54.8 |
| snakemake-fixed-1 | 270 / 385 | 8.0 / 22.8 | 659 | 0 / 0 | 114 | 43 / 1.012 | 7.8 / 37.6 |
| snakemake-fixed-2 | 132 / 158 | 8.0 / 28.8 | 578 | 0 / 0 | 116 | 42 / 1.014 | 6.6 / 52.2 |
| spark-v1-1 | 90 / 182 | 9.3 / 37.1 | 1098 | 0 / 0 | 169 | 42 / 1.207 | 2.7 / 13.6 |
| spark-v2-1 | 48 / 89 | 6.9 / 23.0 | 485 | 0 / 0 | 138 | 34 / 1.277 | 2.1 / 32.6 |

Commit 9efd7ed ran only `pipeline`, on other machines:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| pipeline-1 | 138 / 165 | 6.7 / 18.9 | 618 | 0 / 0 | 154 | 38 / 1.248 | 3.5 / 12.4 |
| pipeline-2 | 88 / 113 | 6.1 / 18.7 | 864 | 0 / 0 | 146 | 37 / 1.306 | 3.1 / 10.0 |
| pipeline-3 | 143 / 177 | 8.9 / 28.4 | 901 | 0 / 0 | 148 | 39 / 1.264 | 3.3 / 20.4 |

## Misses at 24b9ca0

| Target | Result | Cause |
|---|---|---|
| 60 / 120 ms, and 1.25 times the fixed fleet | `cromwell` 147 / 162 and 160 / 179 ms, about twice the fixed fleet's reads; `snakemake` 145 / 173 in one run; `spark-v1` 90 / 182 | Not established. The probe's p99 was 40 to 84 ms in those `cromwell` and `snakemake` runs |
| Worst run within twice the best | `snakemake`'s reads: 2.6 times | Not established |
| Random shapes | Seed 7001: 11 s with cold spares, but no unfinished operation | Not repeated with warm spares |
| 30,000 tasks/s in one directory | `spark-v2 --directories 1` collapsed at 250,000 ops/s before a routing fix | Repeated only at 62,500 ops/s: 210 / 330 ms |
| Stall of 100 ms after a kill and 350 ms after a freeze | The longest operation of a burst takes 0.5 to 1.1 s | [Refilling the cache](takeover-stall.md) |
| A step within 5 s: p99 1 s | 3.0 s | Not repeated after the autoscaler's fixes |
| Saturated rates of 1.25 times version 0.1 | See [CPU per operation](cpu-per-operation.md) | |

Not run: a burst without a fault, 600 instances, separate clients, cold entries, `write-heavy`, the storm at scale, a light session under overload, and the cost of a day.

## Other shapes, at 453971e

One run each. The peak lasted 15 s, except in the run without a fault. `step` rises within 5 s, and `spark-v1-one` has `--directories 1`.

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| pipeline-no-fault-1 | 98 / 129 | 6.9 / 17.4 | 643 | 0 / 0 | 130 | 39 / 1.308 | 5.2 / 22.9 |
| write-heavy-1 | 63 / 113 | 9.2 / 22.1 | 717 | 0 / 0 | 181 | 41 / 1.37 | 5.1 / 20.5 |
| step-1 | 473 / 557 | 8.8 / 20.5 | 1581 | 0 / 0 | 148 | 41 / 1.128 | 7.1 / 30.2 |
| separate-1 | inf / inf | 3129.3 / 2916.4 | inf | 0 / 613886 | 285 | 46 / 1.507 | 10.4 / 74.2 |
| spark-v1-one-1 | 274 / 422 | 9.1 / 36.1 | 1376 | 0 / 0 | 174 | 46 / 1.296 | 4.4 / 14.3 |
| random7001-1 | inf / inf | 20.0 / 73.7 | inf | 0 / 1962178 | 329 | 50 / 1.49 | 4.8 / 20.7 |

- The step meets its target of 1 s. The run without a fault misses its longest operation of 250 ms.
- Seed 7001 fell to under 2,000 ops/s after a freeze, at a mean utilization of 0.4. The probable cause, from counts in the simulator: directory moves confirm their ancestors at one partition, 41,000 times a second, and retry a refusal within 12 ms.
- Separate clients collapsed at a freeze near 120,000 ops/s. The assigner ejected 21 times in 27 s, and the single-threaded generators may have saturated.
- Replacements start on the same slow machines, compile, and are ejected in turn: 17 ejections in 17 s of the step.

## Slow generators

We blamed faults and handoffs for `cromwell`'s misses. The reports of the 12 generators show that the tail of most missed runs is concentrated on a few of them, whose own scheduling delay is high.
Steal, the network tunnel and the client's CPU time were not separated. The exception is `snakemake-fixed-1`, where a partition with 30,000 ops/s stayed on a slow machine.

| Run | Median generator's worst-window p99, ms | Slowest generator's | Median scheduling delay p99, ms | Slowest generator's |
|---|---|---|---|---|
| cromwell-1 | 42 / 76 | 342 / 352 | 6 | 82 |
| cromwell-2 | 51 / 96 | 254 / 276 | 5 | 80 |
| cromwell-fixed-1 | 87 / 153 | 116 / 141 | 6 | 33 |
| cromwell-fixed-2 | 58 / 125 | 101 / 121 | 6 | 6 |
| snakemake-1 | 45 / 83 | 115 / 135 | 6 | 25 |
| snakemake-2 | 80 / 124 | 241 / 287 | 5 | 71 |
| snakemake-fixed-1 | 264 / 381 | 319 / 408 | 5 | 30 |
| snakemake-fixed-2 | 41 / 89 | 260 / 279 | 5 | 70 |
| pipeline-no-fault-1 | 36 / 84 | 193 / 225 | 4 | 44 |
| pipeline-1, 9efd7ed | 40 / 92 | 295 / 305 | 4 | 25 |
| pipeline-2, 9efd7ed | 27 / 81 | 246 / 274 | 3 | 51 |
| pipeline-3, 9efd7ed | 67 / 114 | 209 / 270 | 4 | 78 |

The merged figures of 9efd7ed are worse than those of 24b9ca0. The two did not alternate, so a regression is not excluded.

## One machine, at 453971e

Single runs on 32 cores. A burst to 100,000 ops/s with faults gave 30 / 54 ms and 165 µs. With `transport.send.pace.local=true` it gave 12 / 28 ms and 143 µs, but that run had less steal
and also flushed at 16 messages, a rule that doubled `stat`'s packets and was dropped. Saturated `stat` is limited by the generator's loops (90 to 98% busy, against 62% for the namenodes).
During saturated `pipeline` the fleet ejects serving instances, and compilers use 1.4 to 2.2 cores against 0.6 at 7fcc23b.

## The second set of changes

These were built together: [a stable outlier policy](outliers.md#cascades), [splits by a partition's load](hot-groups.md), directory ranks, [path reads](cold-paths.md), one loop scheduler, and [the store's leader placement and packet spacing](store-sizing.md).
Single runs on the way, of which the first two held the peak for 15 s and the last two for 22 s:

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms | Median / slowest generator, ms; its steal, cores |
|---|---|---|---|---|---|---|---|---|
| random7001 | 1262 / 1384 | 8.5 / 34.6 | 4948 | 0 / 0 | 289 | 43 / 1.34 | 3.6 / 34.6 | 1286 / 1343; 0.02 |
| spark-one | 43 / 111 | 6.1 / 21.6 | 803 | 0 / 0 | 182 | 37 / 1.355 | 2.6 / 11.1 | 42 / 54; 0.02 |
| pipeline, 2c647525 | 602 / 922 | 5.9 / 19.3 | 3473 | 0 / 0 | 175 | 36 / 1.267 | 2.9 / 20.7 | 606 / 639; 0.54 |
| cromwell, ee3ad9ef | 45 / 66 | 5.4 / 17.5 | 489 | 0 / 0 | 172 | 35 / 1.33 | 3.1 / 12.8 | 32 / 104; 1.27 |
| pipeline, ee3ad9ef | 35 / 70 | 5.4 / 18.2 | 618 | 0 / 0 | 162 | 36 / 1.358 | 3.0 / 14.7 | 32 / 48; 1.08 |

At 2c647525 most peak seconds had 25 / 52 ms. The worst window came from a new rule that moves store leaders off a slow node: it gathered three of them on one node, which then saturated.
With that fixed, the handovers fell from 12 to none. In the `cromwell` run one training failed, because another socket took its port.

## Misses at 699db8c9

[The results](../docs/scale.md#the-standard-burst) list every run. The fixed fleet has 36 instances, the autoscaled fleet's usual peak.

| Target | Result | Cause |
|---|---|---|
| 1.25 times the fixed fleet | `snakemake`'s reads: 1.56 | In two runs one generator had 1.5 cores of steal and a p99 of 89 and 100 ms, beside a median generator's 23 and 26. The fixed runs had at most 0.8 cores. The third run was slower on all generators (44 ms), for a cause that we did not find |
| Longest operation without a fault: 250 ms | 326 ms | The second in which an instance was ejected and taken over. No other second exceeded 197 ms |
| `pipeline`: 25 / 50 ms | 48 / 81 | The median generator had a read p99 of 28 to 32 ms, and the slowest 36 to 101, with 0.65 to 1.65 cores of steal. A median peak second without a fault had 23 / 44 to 41 / 63 |
| Stall: 100 ms after a kill, 350 after a freeze | `pipeline`: 89 to 369, and 315 to 713 ms | [Serial cache misses at the successors](takeover-stall.md). A median peak second without a fault already has an operation of 93 to 151 ms |
| Worst window within 1.15 times a peak second | `pipeline`, at the peak: 1.18 to 1.36 for reads, 1.20 to 1.81 for writes | Those stalls, and steal |
| 150 µs per operation | `pipeline` 163 to 172, `cromwell` 149 to 159; `snakemake` meets it | 24b9ca0 had 144 to 150 and 133 to 138, on other machines. The builds did not alternate, so a regression is not excluded |
| Three new random shapes: 60 / 120 ms | 142 / 232, 166 / 255, and one run with 181,824 unfinished operations | The store machines had 3.2 of 4 cores busy in all three. Seed 15869 takes 418 µs and 1.24 peer messages per operation. It completed 168,000 to 240,000 ops/s while 250,000 were offered, and then only 104,000 to 160,000 while it drained |
| The autoscaler adds no instance that cannot help | Seed 15869 doubled the fleet to 81 on 40 machines, and the rate did not rise | It does not tell a saturated store or pool from saturated instances |
| Cold starts beyond the pool do not hurt | About twice the p99 while they join, at 7.5 instances per machine | [Starting JVMs saturate the machines](cold-fleet.md). Joins are now limited to one per four cores, which was measured only after a total loss |
| Saturated rates of 1.25 times version 0.1 | 0.98 and 0.82 | [CPU per operation](cpu-per-operation.md#where-the-cores-go-at-saturation) |

Not run at this size: 600 instances, 500 killed at once, the storm with 400 sharers, 40,000 separate clients, cold entries of 2.3 billion, 30,000 tasks/s in one directory, and `python`.

### The standard burst on one machine

One quiet 32-core machine ran the whole cluster and the generator, alternating between two commits. It saturates near the peak of 250,000 ops/s, at about 100 µs per operation. No answer was wrong.

| Commit | Worst-window p99, reads / writes, ms |
|---|---|
| 699db8c9 | Infinite, with 3,993,140 unfinished operations, while the host withheld 814 core-seconds; 1,155 / 1,180; 1,163 / 1,147 |
| 736bf06f | 17,826 / 17,826, while the host withheld 205 core-seconds; 1,065 / 1,098; 991 / 1,106 |

2336d6b gave 1,196, 463 and 477 ms with a ramp of 40 s instead of 30, on another day.

## One machine, after the commit windows

Commit d557219f alternated with the code of 9aad0180 on 32 cores that ran nothing else. `pipeline` rose to 100,000 ops/s in 25 s and held that for 15 s, with 16,000 workers and a fault every 10 s.
The later build also has the client caches, sessions and the new reclamation. The host withheld 108 and 56 core-seconds from the first pair. No operation was wrong or unfinished.

| | d557219f | Later |
|---|---|---|
| Worst-window p99, ms | 864 / 954, 15 / 71, 15 / 58 | 131 / 222, 18 / 91, 46 / 87 |
| Write p50, ms | 6.3, 4.4, 4.5 | 5.3, 4.1, 4.1 |
| Server CPU per operation; the store's part, µs | 212, 164, 160; 43, 41, 39 | 209, 169, 167; 45, 45, 45 |

The median and the store's CPU time fit [the shorter spacing of log entries](store-latency.md#a-lightly-loaded-store). **The tail is worse in both quiet pairs**, and its worst seconds are those of the faults. Its cause was not isolated.

## Status of every target

Figures of separate machines are from 699db8c9 or the earlier commit that the linked file names. The [commit windows](store-overload.md), the autoscaler's limits and the split rule for groups came later, and ran only in the simulator and on one machine.

### Shapes of traffic

| Target | Status | Result and cause | Redesign aimed at it |
|---|---|---|---|
| Engine workloads: 60 / 120 ms | Met by three | `cromwell` 30 / 45 and `snakemake` 54 / 68; `spark-v2` 48 / 89, once. `spark-v1` had 90 / 182 once, and later 43 / 111 in one directory. `python` was not measured | [Groups](affinity.md), [fragments](fragments.md), [spares](spare-pool.md) |
| Three new random shapes: 60 / 120 ms | Missed | 142 / 232, 166 / 255 and a collapse. They make 0.64 to 1.14 commits per operation at a low rate, and the store's machines were 80% busy | [Ranks](directory-ranks.md), [earlier splits and reclamation without reads](random-shapes.md#cost-by-operation) |
| 150 µs per operation | Met by two | `snakemake` 140 to 150 and `spark-v2` 138. `cromwell` 149 to 159, `spark-v1` 169, random shapes 208 to 418. [Small batches](cpu-per-operation.md) cost a loop 2.4 times its saturated time | Groups, [one flush scheduler](send-pacing.md) |
| 10% cold entries of 2.3 billion: 100 / 150 ms | Not measured | At a quarter of the rate on under 60 million entries: 202 / 181 ms to 5.5 s. A cold operation costs the store 400 µs | [Path reads](cold-paths.md) |
| 30,000 tasks/s into one directory | Not measured | [11,900 tasks/s](random-shapes.md#one-jobs-scaling) ran at 43 / 111 ms | Fragments |
| 0.15 peer messages per `pipeline` operation | Met in the simulator | [0.144](mkdirs.md) | Groups, ranks |
| `deep-trees`: 100,000/s | Missed | 73,000/s. The loops are the limit, and a level costs 44 µs | [A smaller heap per directory](mkdirs.md#the-heap) |
| `mkdirs`: 200,000/s | Missed | 137,000/s, up from 59,000. The loops and their collectors take 85 µs, and the store 58 to 76 | [A split of the parent, which saves a commit](mkdirs.md#splitting-the-parent) |
| Listing a million entries in a burst: 3 s | Missed | 4.6 to 7.9 s. Pages do not overlap, and an entry takes 3.5 to 5 µs | [Large pages and read-ahead](large-listings.md). Parallel ranges were not built |
| Workloads from recordings, `archival` and `random` | Built | [Real traffic](real-traffic.md) | |
| A task in one partition; `mkdirs` in two commits | Built | A small directory cannot move; it is [split](hot-groups.md) instead, which measured better | |
| A cold stat of an import in two round trips | Not measured as such | 1.3 store reads per cold operation, besides its peer fetches | Path reads, larger groups |
| Hot directories scale, with atomic listings | Built | A single faster owner was [measured too](hot-owner.md) | Fragments |
| A change near the root refetches nothing below it | Met in the simulator | [3 to 5 peer requests](affinity.md#a-change-near-the-root) on four instances | |
| No collapse past saturation | Met for namenodes; for the store only in the simulator | [Backlogs cleared in 3 and 7 s](random-shapes.md#past-saturation). A saturated store's rate is flat from 1,000 to 16,000 workers | Commit windows |
| No instance that cannot help | Not measured since the fix | Seed 15869 had doubled the fleet | [Machines' CPU use, and the wait for the store](store-overload.md#the-autoscaler) |
| `spotify`, cached stat and a large rename no slower | Missed for stat | 0.82 times release 0.1, limited by the generator's loops. `spotify` had 0.97 times its rate in one pair of runs around the groups. The rename was not compared | [Reused builders](cpu-per-operation.md) |

### Faults and cost

| Target | Status | Result and cause | Redesign aimed at it |
|---|---|---|---|
| One machine at 100,000 ops/s: 10 / 30 ms and 100 µs | Missed | 48 / 78 ms and 155 µs. A freeze stalls a tenth of the partitions for a lease, and a loop handles two packets per operation | [Retained copies](takeover-stall.md), [a higher packet charge](send-pacing.md#the-local-charge) |
| `pipeline` and `write-heavy`: 25 / 50 ms | Missed | 48 / 81, and 63 / 113 once. A peak second without a fault has 23 / 44 to 41 / 63, and generators lose up to 1.65 cores to steal | Spares, [outlier ejection](outliers.md) |
| Worst window within 1.15 times a peak second | Missed | 1.18 to 1.81, from the stalls below and from steal | Retained copies, path reads |
| Stall of 100 ms after a kill, 350 after a freeze | Missed | 89 to 369, and 315 to 713 ms: serial cache misses at the successors | The same |
| Stall of 100 ms after a store node's loss, 500 if its leader stays | Missed; met | 219 and 299 ms on separate machines, 72 to 136 on one; the difference was not traced. Frozen: 401 ms | [Election when a connection closes](store-raft.md#failover) |
| A step within 5 s: p99 1 s, clear in 5 s | Met, once | 473 / 557 ms; the longest operation took 1.6 s | Spares |
| 40,000 separate clients | Not measured since the fixes | The only run collapsed, after cascading ejections | [Separate sessions](separate-sessions.md) |
| 10 → 600 → 10, twice | Not measured | [240 instances](autoscaler.md#hundreds-of-instances-and-their-loss) at 100,000 ops/s had 99 / 158 ms | Spares |
| A write with 400 sharers: 50 ms, 350 with 20 frozen | Not measured | The simulator has 24 and 265 ms. 80 real instances had medians of 59 and 325 ms, and four frozen ones raised the others' p99 up to sevenfold, because they own partitions | Relayed invalidations |
| 500 instances killed: back in 15 s | Not measured | 175 served normally after 4 s, and were all back after 15 | One join per four cores |
| A light session under overload: 2 times its p99 | Missed in some runs | [1.4 to 2.9 times](../docs/subtree-and-overload.md); it shares its process with an overloaded generator | Fair queues |
| A day in 700 core-hours | Missed | 887, calculated. The store takes 576, because [three nodes collapsed](store-sizing.md) on packets and resizing takes minutes | Commit pacing, online removal of nodes |
| Copies survive a takeover; early proof of a death; warm spares | Built | | |
| One health estimate, outlier policy and loop scheduler | Built | [Peer health](peer-health.md), [the scheduler](loop-scheduler.md) | |
| Commit paths compared; under 1 ms | Compared; met only when idle | 0.9 ms for a lone writer, and 4.5 ms inside a leader at the peak. BookKeeper was not built | [An own Raft](store-raft.md), [spacing by concurrency](store-latency.md#a-lightly-loaded-store) |
| Autoscaling on queueing delay; less idle work; online resizing of the store | Built | [Autoscaler](autoscaler.md), [store sizing](store-sizing.md) | |
| `chaos run random` within 600 ms on 8 cores | Missed | Up to 2 s, because starting JVMs saturate the cores | [Fourteen variants of scheduling and compilation](cold-fleet.md) |

## The standard burst after client caches, sessions and commit windows

`pipeline` on the full rig alternated between ee6f4574 (`new`), the same with [background work](background-work.md#during-the-standard-burst), and 4b4d9e67 (`base`), which precedes those changes.
Each ran three times, but we deleted the generators' reports of the last five runs by mistake, before reading them. These are the first four.

| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms | Median / slowest generator, ms; its steal, cores |
|---|---|---|---|---|---|---|---|---|
| new-1 | 61 / 91 | 6.3 / 16.6 | 467 | 0 / 0 | 140 | 36 / 1.289 | 4.1 / 24.7 | 42 / 138; 2.23 |
| background-1 | 50 / 137 | 5.4 / 17.5 | 537 | 0 / 0 | 157 | 37 / 1.291 | 2.9 / 20.6 | 35 / 71; 1.59 |
| base-1 | 35 / 112 | 5.4 / 16.6 | 696 | 0 / 0 | 135 | 38 / 1.265 | 4.4 / 20.5 | 27 / 57; 1.73 |
| new-2 | 29 / 61 | 5.9 / 16.5 | 401 | 0 / 0 | 137 | 36 / 1.269 | 6.4 / 28.2 | 31 / 41; 1.47 |

They show no regression, but four runs cannot exclude one. `base` takes 135 µs here, where 699db8c9 took 163 to 172 on other machines, so the machines probably explain most of that rise.
Both miss the target of 0.15 peer messages per operation under faults: `new` has 0.173, and `base` 0.183.

On one 32-core machine, which it saturates, b764ef07 gave 10,486 / 10,420, 967 / 983 and 823 / 954 ms, with no wrong or unfinished operation. The host withheld 110, 11 and 59 core-seconds.
