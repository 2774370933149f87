# The elastic burst

The autoscaled fleet had a worst-window p99 of seconds in the standard burst. This file has the whole-system runs; each mechanism has its own file.
All runs are on 61 virtual machines of 4 cores, as in [the results](earlier-measurements.md#the-standard-burst). Different tables used different machines unless stated.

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

## Misses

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

## The series of 24b9ca0

These are all runs of commit 24b9ca0, as [a series](../docs/benchmarking.md#a-series-of-bursts) on 4-core AMD EPYC virtual machines with TLS: 6 store nodes, 3 coordinators, 40 invokers
and 12 generators. The namespace was new, and the workers shared each generator's connections. Settings were the defaults, so the fleet grew from 10 instances.
The `fixed` runs had 40 warm instances instead, and alternated with the others. Pairs of latencies are reads / writes, and the probe is a bare round trip during the same run.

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

The goal is a worst-window p99 of 60 / 120 ms. The median `pipeline` run and `spark-v2` meet it; `cromwell`, `spark-v1` and one of two `snakemake` runs do not.
`cromwell` and `snakemake` ran on a second set of machines, whose round trip was slower. The first set lost one invoker's machine early in the series.
Each workload has 16 jobs or 1,000 shared directories. One Spark job alone, and `random`, have not been shown to hold this rate.
