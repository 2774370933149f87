# Speed on one machine

32-core AMD EPYC virtual machines, 2027-01-08. "Quiet" ran nothing else, but its host did: the same optimizations gave 241k operations/s at 79 µs once, and 367–440k at 43–48 µs later.
"Busy" had a load average of 30 to 57. Floors are in [roofline.md](roofline.md).

## Against the baseline

Quiet, alternately, 11 instances, each version with its own generator: `bench run pipeline --warmup 20s --duration 8s --threads 6`.
The new version is 54f3b52 with the patch of 4e04654, plus a diagnostic thread per namenode that woke every 20 ms. The first table of docs/speed.md
is from these runs; its bursts and instance rows are from 291ddf0.

| | `baseline` (e127f6e) | New | Ratio of medians |
|---|---|---|---|
| Operations/s | 151k, 251k, 261k | 391k, 367k, 440k | 1.56 |
| Server CPU per operation | 126, 80, 79 µs | 46, 48, 43 µs | 0.57 |
| Namenodes | 66, 42, 42 µs | 31, 32, 28 µs | 0.72 |
| Store | 57, 37, 36 µs | 14, 16, 14 µs | 0.39 |
| Worst-window p99, reads | 90, 50, 48 ms | 45, 35, 26 ms | 0.70 |
| Worst-window p99, writes | 194, 124, 119 ms | 96, 77, 63 ms | 0.62 |
| Creates/s in one directory | A run of 10 s did not succeed within 15 s, three times | 124k, 110k, 133k | |

Part of the gain in rate is the generator's, below.

## Each change by itself

| Change | Without | With | Conditions |
|---|---|---|---|
| Abbreviated keys in the entry index: creates/s in one directory | 77k, 81k, 87k | 118k, 113k, 108k | Busy, 6 instances, alternately |
| `mkdirs` starts at the previous call's depth: CPU per `mkdirs` | 524, 556, 618 µs | 477, 477, 477 µs | The same runs, so the index's gain is included |
| Both, on `pipeline` | 47, 41, 42 µs | 46, 41, 44 µs | The same runs: no gain |
| A local store batches for 4 ms instead of 2: store CPU | 18, 23, 16 µs | 18, 16, 17 µs | The same: within the noise |
| That, 3 shards instead of 6, and huge pages: store CPU | 20 µs | 14 µs | Quiet, one run each; not separated further |
| The generator collects every 2 s: rate per second | 166–366k, in two modes | 286–438k | Quiet, one run each; the servers' JVM options differed too |
| Takeovers are spread: worst-window read p99, a fault every 5 s | 1,810 ms | 1,114 ms | Quiet, one run each |

**Two modes.** The rate fell from 390k to 200k for seconds. We suspected cache eviction, compaction and the namenodes' collector. CPU time per thread
showed the generator's loops at 95% and the namenodes' at 80% in the slow mode. ZGC hardly ever ran in the generator, so it kept allocating untouched pages.

**A cascade of lapses.** When one instance froze as another thawed, two of three bursts stalled for 4 to 6 s. The balancer filled the emptiest instance first,
so the thawed one took every partition of the frozen one. It lost its lease under their retries, and three young instances followed. Stack samples put most long
iterations in the running of woken tasks, which 82a940c bounds. A successor now takes 30% of its target, and a returning instance warms up again.

## What failed

| Attempt | Result, one quiet run each |
|---|---|
| Pacing sends on loopback, as between machines | 56.6 against 56.7 µs at saturation. In a burst, 175 against 185 µs in namenodes. That burst escaped the cascade, which we did not follow up. Pacing would add up to 1 ms per hop for closed loops. |
| Generational Shenandoah with huge pages in namenodes | 31.8 µs against ZGC's 30.6 |

## What is left

1. `pipeline` is 5 times its floor of 9 µs. A namenode's profile is flat: a sixth is the collector, a quarter of the loop is system time, and the largest
   Java items are first touches of a directory, an entry or a task.
2. In a burst to 100,000 operations/s, namenodes need about 175 µs per operation, against 30 at saturation. Batches are small and new instances compile
   (up to 8 cores). The autoscaler sees busy loops and starts 16 instances, where 11 can serve 400,000.
3. `mkdirs` of three levels is 7 times its floor: each level is a client call and a commit, at an owner that must fetch the new ancestors.
4. An unloaded create is 2.5 to 3 times its floor. Its run followed only 2 s of writes, so the store was still compiling. We did not time a bare commit beside it.
5. An idle instance with all partitions is resident in 190 MiB. We did not separate the partitions' share from the warm-up's.
6. HDFS rose from 20–22k to 23–24k operations/s after its generator got the same collector option, still below the 28–30k of an earlier driver. The cause is unknown.
