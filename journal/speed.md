# Speed on one machine

32-core AMD EPYC virtual machines, 2027-01-08. "Quiet" ran nothing else, but its host did: the same optimizations gave 241k operations/s at 79 µs once, and 367–440k at 43–48 µs later.
"Busy" had a load average of 30 to 57. Floors are in [roofline.md](roofline.md).

## First pass, against the baseline

Quiet, alternately, 11 instances, each version with its own generator: `bench run pipeline --warmup 20s --duration 8s --threads 6`.
The new version is 54f3b52 with the patch of 4e04654, plus a diagnostic thread per namenode that woke every 20 ms.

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

## What was left after the first pass

1. `pipeline` is 5 times its floor of 9 µs. A namenode's profile is flat: a sixth is the collector, a quarter of the loop is system time, and the largest
   Java items are first touches of a directory, an entry or a task.
2. In a burst to 100,000 operations/s, namenodes need about 175 µs per operation, against 30 at saturation. Batches are small and new instances compile
   (up to 8 cores). The autoscaler sees busy loops and starts 16 instances, where 11 can serve 400,000.
3. `mkdirs` of three levels is 7 times its floor: each level is a client call and a commit, at an owner that must fetch the new ancestors.
4. An unloaded create is 2.5 to 3 times its floor. Its run followed only 2 s of writes, so the store was still compiling. We did not time a bare commit beside it.
5. An idle instance with all partitions is resident in 190 MiB. We did not separate the partitions' share from the warm-up's.
6. HDFS rose from 20–22k to 23–24k operations/s after its generator got the same collector option, still below the 28–30k of an earlier driver. The cause is unknown.

## Second pass, against the baseline

Quiet, alternately, with the same command. The host withheld 66, 17 and 54 core-seconds from the baseline's runs of 40 s, and 133, 60 and 31 from the new version's,
which took six minutes with their other rows.

| | `baseline` (e127f6e) | 2336d6b | Ratio of medians |
|---|---|---|---|
| Operations/s | 195k, 211k, 214k | 243k, 407k, 434k | 1.93 |
| Server CPU per operation | 94, 95, 91 µs | 65, 44, 41 µs | 0.47 |
| Worst-window p99, reads | 62, 82, 57 ms | 65, 52, 35 ms | 0.84 |
| Worst-window p99, writes | 165, 161, 145 ms | 159, 72, 63 ms | 0.45 |

At saturation this is within the noise of the first pass. [instance-start.md](instance-start.md) has the changes to the JVM.

| Change | Without | With | Conditions |
|---|---|---|---|
| A split keeps abbreviated keys that do not tie: creates/s in one directory | 123k | 128k | One run each, of 8 and 10 s. Recomputing them was 7% of the loop. |
| A split-block Bloom filter instead of Guava's: the same, in the first 5 s of eviction | 107–118k | 112–143k | One run each |
| A B+ tree with nodes of 64, the filter before the range set, two clock reads fewer: mkdirs/s in one directory for 18 s | 113k, 117k, 116k | 124k, 122k, 135k | Alternately; "with" also paced local sends. In a profile the tree only moved time from copying to searching. |
| `ALREADY_EXISTS` carries the attributes: calls per `mkdirs` of an existing directory | 2 | 1 | Not timed by itself |

### Three errors of measurement

- **HDFS was handicapped.** Its user had no group, so each permission check built and caught an exception: 7% of the NameNode's samples. It also ran on 6 cores with
  1,024 workers, at 119–130 µs, where 4 cores and 256 workers need 106. With a static group it reaches 28–31k operations/s at 81–87 µs, as the earlier driver did.
  The first pass's "2.4 to 3.0 times less CPU" was therefore 1.8 to 2.0. Wrong guesses: a longer warm-up (23k), 4 handlers (22k), 3 reader threads (19k), and idle cores (24k with all kept busy).
- **An unloaded stat was timed in a generator that was still compiling.** On one cluster, 2 s of warm-up gave 0.151 ms and a later 15 s gave 0.138, against an echo's 0.110.
- **A create was compared with the hardware's floor and not with a commit.** Namenodes now report their median commit. The path outside the commit and the round trip is 0.03 to 0.05 ms.

### CPU time at moderate load

At 10,000 operations/s a warm namenode spends about 69 µs per operation in its loop, 3 to 7 in the compiler and 3 in the collector. The loop wakes 2,500 times a second.
Its profile is flat and mostly cache misses; sending is a sixth. Another collector or huge pages changed the loop by at most 5%. Only fewer wake-ups help:

| Alternately, three runs | Local sends at once | Paced at 1 ms |
|---|---|---|
| Burst to 200,000 operations/s: namenode CPU per operation | 113, 112, 116 µs | 102, 96, 97 µs |
| Its read p50 | 0.90, 0.76, 0.75 ms | 2.99, 2.69, 2.69 ms |
| Its worst-window read p99 | 49, 49, 112 ms | 90, 30, 59 ms |
| 128 workers in a closed loop, operations/s | 67k, 68k, 68k | 47k, 48k, 48k |

At a steady 60,000 operations/s, one run each, pacing gave 64 against 89 µs. It is `transport.send.pace.local`, and off, because it costs latency and gains no p99.

### What is left to the roofline

1. `pipeline` is 3.6 to 4 times its floor of 9 µs on 4 instances, and about 5 times on 11. The collector is 18% of a namenode. One run each with `-Xmx2g`
   and `-XX:-ZProactive` gave 39 µs against 44. Both let the heap grow, and one run does not separate them from noise, so neither was adopted.
2. In a burst to 100,000 operations/s with faults, namenodes still need 170 to 190 µs per operation.
3. `mkdirs` is 6 times its floor for three levels, and the worst of the traces. One commit for all levels would put them in one partition, which costs every later
   client a redirect and concentrates load. It was not tried.
4. An unloaded create is 1.6 to 1.8 times its floor; nearly all of the excess is in the commit.
5. One directory's writes take 7 to 8 µs of its loop, a third of that in the index, the filter and eviction once it outgrows the cache.
6. Stats in a directory of a million files cost 6 times those in small ones. This was not profiled.

## Cost of transactions and wire version 2

The target was to lose at most 5% against release 0.1 (7fcc23b) on saturated `pipeline` and cached `stat`. **All three rows miss it.**
The comparison covers every change since that release, among them transactions, wire version 2, the lease gate, hard links and departure records.

Quiet, alternately, on 32 AMD EPYC cores. Each version used its own generator and a namenode AOT cache that was recorded beforehand. Neither had one for the store.

```sh
DURATION=7s WARMUP=5s JIT_WARMUP=16s bench/single-machine.sh 'pipeline|stat|core-pipelined'
```

| First series | 7fcc23b | 8f70a7d | Ratio of medians |
|---|---|---|---|
| `pipeline`, operations/s | 356k, 386k, 424k, 413k | 341k, 360k, 361k, 332k | 0.88 |
| Its server CPU per operation | 50.3, 45.8, 41.4, 43.1 µs | 52.6, 49.3, 49.5, 54.3 µs | 1.15 |
| `stat`, operations/s | 1,371k, 1,523k, 1,708k, 1,826k | 1,196k, 1,312k, 1,442k, 1,429k | 0.85 |
| Its server CPU per operation | 6.0, 5.4, 5.0, 4.8 µs | 6.9, 7.0, 6.5, 6.3 µs | 1.29 |
| `core-pipelined`, operations/s | 513k, 440k, 467k, 474k | 362k, 406k, 374k, 358k | 0.78 |
| Its server CPU per operation | 2.6, 3.1, 2.8, 2.8 µs | 4.9, 4.4, 4.8, 5.1 µs | 1.73 |

9030d30 takes the ancestors of a rename's destination from the path memo. The second series shows no gain from it. It also has other commits, so the change was not timed by itself.

| Second series | 7fcc23b | 9030d30 | Ratio of medians |
|---|---|---|---|
| `pipeline`, operations/s | 358k, 408k, 436k | 346k, 305k, 357k | 0.85 |
| Its server CPU per operation | 51.5, 42.7, 40.7 µs | 50.6, 60.0, 48.5 µs | 1.18 |
| `stat`, operations/s | 1,280k, 1,734k, 1,816k | 1,276k, 1,370k, 1,483k | 0.79 |
| Its server CPU per operation | 7.0, 5.0, 4.8 µs | 7.0, 6.8, 6.3 µs | 1.37 |
| `core-pipelined`, operations/s | 542k, 432k, 538k | 404k, 374k, 429k | 0.75 |
| Its server CPU per operation | 2.4, 3.1, 2.4 µs | 4.4, 5.0, 3.9 µs | 1.81 |
| Of that, the namenode | 1.9, 2.3, 1.9 µs | 2.5, 2.7, 2.4 µs | 1.33 |
| Of that, the store | 0.3, 0.4, 0.3 µs | 1.5, 1.8, 1.3 µs | 5.3 |

### Causes

Four clusters of one instance ran side by side, each under `bench run stat --workers 1024 --threads 3 --warmup 15s --duration 7s`. The versions alternated, and the new one had the patch of 9030d30.

| Setting | 7fcc23b, stats/s | New, stats/s | New, store CPU per stat |
|---|---|---|---|
| Defaults | 334k, 352k, 414k | 262k, 243k, 260k | 2.1, 2.2, 2.3 µs |
| `content.collection.interval=6000m` | 328k, 374k, 355k | 273k, 286k, 279k | 1.0, 0.9, 0.9 µs |
| `instance.aot.cache=false` | 295k, 386k, 412k | 266k, 300k, 253k | 2.6, 2.3, 2.6 µs |
| `-XX:MaxInlineLevel=15 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500` | 386k, 407k, 431k | 300k, 307k, 302k | 2.4, 2.2, 2.4 µs |

1. **The garbage collector's requests commit.** `ListContentRecords` and `CollectGarbage` are mutations, so each stores an outcome even if it writes nothing.
   In release 0.1 a pass over empty partitions made no commit. The store of a cluster that serves only stats now uses 0.3 to 0.5 cores more.
   A slow pass removes about three quarters of that, and raises the rate by 7%. The commits remain because a list of pins permits the deletion of blobs, and so falls under L7.
2. **A cached stat takes the namenode about 0.6 µs longer, and no single cause was found.** In JFR profiles of about 580 samples each, on a busy machine,
   the two versions have the same hot methods. A stat now allocates a procedure, a task, a transaction and a read set with two lists where it allocated a task and a call,
   and its `NoArguments` is parsed through a nested builder. Their cost was not timed separately.
3. **A rename stores a departure record.** Building it was 6.8% of the namenode's samples under `pipeline`, 5.6 points of them for a second walk of the destination's path, which 9030d30 avoids.

Wrong guesses: the AOT cache and the inlining limits. The gap stays without either. The higher limits gain 16% in both versions, although the lower ones were chosen as costing no speed.
They were not adopted, because the lower limits halve the compiler's CPU time in a new instance ([instance-start.md](instance-start.md)), and bursts were not timed again.

### In a burst

The burst of [the published runs](earlier-measurements.md#bursts-and-saturation), alternately, on 32 cores. No answer was wrong and none was missing. The host withheld 130, 5 and 10 core-seconds from the release's runs, and 25, 4 and 1 from the others.

| | 7fcc23b | 70e7d2d |
|---|---|---|
| Worst-window read p99, ms | 623, 328, 245 | 1,196, 463, 477 |
| Worst-window write p99, ms | 717, 408, 291 | 1,278, 545, 549 |
| Server CPU per operation, µs | 106, 103, 105 | 115, 114, 114 |
