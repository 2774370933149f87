# Earlier measurements

These are the runs that the manual published before release 0.2, with their commits and conditions. [The performance page](../docs/performance.md) has the current figures. Statements about the present date from each run.

## Full scale

### The standard burst

    spate bench run WORKLOAD --workers 40000 --profile 3000:5s,3000-250000:30s,250000:30s --fault-interval 10s

These are all runs of commit b232e30c, as [a series](../docs/benchmarking.md#a-series-of-bursts) on 4-core AMD EPYC virtual machines with TLS: 6 store nodes, 3 coordinators, 40 invokers
and 12 generators. The namespace was new, and the workers shared each generator's connections. Settings were the defaults, so the fleet grew from 10 instances.
Pairs of latencies are reads / writes, and the probe is a bare round trip during the same run. The slowest generator of each run lost over half of its cores to its host.

| Workload | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms | Median generator's read p99, ms |
|---|---|---|---|---|---|---|---|---|
| `pipeline` | 121 / 270 | 8.5 / 24.4 | 1,376 | 0 / 0 | 164 | 40 / 1.30 | 3.4 / 41.5 | 95 |
| `pipeline` | 201 / 158 | 7.4 / 22.8 | 668 | 0 / 0 | 154 | 40 / 1.28 | 4.9 / 43.5 | 65 |
| `pipeline` | 99 / 115 | 6.3 / 21.1 | 725 | 0 / 0 | 155 | 38 / 1.27 | 3.1 / 39.4 | 55 |
| `cromwell` | 76 / 110 | 6.4 / 18.8 | 659 | 0 / 0 | 140 | 37 / 1.27 | 3.8 / 36.6 | 51 |
| `pipeline`, to 500,000 ops/s | 3,178 / 3,211 | 20.7 / 37.1 | 6,128 | 0 / 0 | 111 | 47 / 1.29 | 5.1 / 47.4 | 1,409 |

The goal is a worst-window p99 of 25 / 50 ms, or 1.25 / 2.5 times the probe's p99 if that is more. No run meets it; [the journal](where-the-time-goes.md) shows where the time goes.
Each workload has 16 jobs or 1,000 shared directories. One Spark job alone, and `random`, have not been shown to hold this rate.

### Many clients, mounts and zones

These have run only at a quarter of the size: 62,500 operations or calls a second, on 3 machines for the store and the coordinators, 10 or 12 for namenodes and 10 for load. Each row is one run, and none had a wrong answer.
[The journal](many-clients.md) has the conditions and the other runs.

| Load | Result | Goal |
|---|---|---|
| `pipeline`, 10 clients | Worst-window p99 130 / 193 ms | |
| `pipeline --clients nodes`, 250 clients with caches | **3,572 / 3,703 ms** | 1.5 times the first row |
| `tasks --max-file-bytes 4096`, 50 new mounts | **Saturated near 25,000 calls a second** | All calls, within 2 times the first row |
| One of three zones loses power | No failed operation; the longest took 1.45 s, and the p99 was normal after 6 s | 10 s |

### Conditions of the other figures

| | |
|---|---|
| Machines | AMD EPYC virtual machines with 4 cores and 16 GiB: 20 store nodes (20 shards), 3 coordinators, 56 for namenodes and 13 for load. Separate clients and cold entries had 74 and 22; runs with hundreds of instances 122 and 14. |
| Noise | The machines share their hosts, and some lose over 20% of their CPU time. Traffic passes through a user-space tunnel that takes about one core of a busy machine. |
| Round trip | 2 ms when idle. During the main run, `spate bench probe round-trip` from three generators had a p50 of 3.9 to 4.9 ms and a **worst-window p99 of 19 to 40 ms**. Spate had TLS on. |
| fsync | p50 0.4 to 0.5 ms and p99 0.9 to 2.1 ms, by `spate bench probe fsync` on three store machines before the import. |
| Namespace | 2 billion imported files in 300 million directories. The working set was 1,000 shared directories of 20 files (of 5 with hundreds of instances) and the workers' own, unless entries are called cold. |
| Clients | 40,000 workers of an ordinary user, sharing each machine's connections, unless stated otherwise. |

Each row is one run of commit 2336d6b, unless it names another. They precede spares, directory groups, fragments and the present store, and have not been repeated. Pairs are reads / writes. No run had a wrong answer.

### Size

    spate import --bulk --synthetic files=2000000000 --shard I/20 /archive    # on each store node
    spate fsck --shard I/20 --merge HOST:6990                                 # share 0 needs SPATE_JAVA_OPTIONS=-Xmx10g

The import, at 720eae6, took 225 s and 28 bytes per entry and replica (goal: at most 80). After all runs below, the failed ones included, fsck
checked 2,320,367,660 entries in 236 s and found them clean.

### Long bursts on 2 billion files

    spate bench run pipeline --shard I/13 --start-at T --root /burst --threads 1 --fault-interval 10s --report I.json \
        --profile 3000:10s,3000-250000:60s,250000:3m,3000:60s,3000-250000:60s,250000:30s,3000:45s
    spate bench merge *.json --report burst.json && spate bench plot burst.json --output burst.svg

Autoscaling has its defaults. Every 10 s one instance is killed, or frozen for 20 s.

![Load, instance count and p99 of two bursts](images/burst.svg)

| Run | Operations | Unfinished | Most instances | Worst-window p99 | p50 | p99.9 | Longest | Server CPU per operation |
|---|---|---|---|---|---|---|---|---|
| `pipeline`, two bursts | 68.0 M | 0 | 54 | 71 / 132 ms | 7 / 20 ms | 123 / 201 ms | 0.8 s | 261 µs |
| `write-heavy`, two bursts | 65.4 M | 0 | 72 | 214 / 367 ms | 8 / 22 ms | 171 / 268 ms | 1.5 s | 320 µs |
| `pipeline`, separate clients, held 40 s | 17.6 M | 0 | 153 | 4.5 / 4.6 s | 36 / 61 ms | 4.7 / 4.7 s | 7.5 s | 482 µs |
| `pipeline`, 10% cold entries, held 40 s | 17.6 M | **2.5 M** | 122 | Infinite | 16 / 14 s | | | |

**The goal of 10 / 30 ms is missed in every run.** A bare round trip on these machines misses it too. In a median second of the first run, p99 is 28 / 79 ms at the peak and
10 / 33 ms at 3,000 ops/s. Seconds with a lost instance reach 241 / 313 ms.

- **Separate clients** (`--clients separate`: 40,000 sessions, each with its own TLS sockets) cannot be batched and are relayed. They held 250,000 ops/s for 30 s with a p99
  of 0.1 to 1.1 s per second. An undiagnosed stall of about 5 s followed.
- **Cold entries** (`--cold-namespace files=2000000000 --cold-fraction 0.1`) take about four dependent store reads each. The service fell behind at about 190,000 ops/s and
  80,000 store reads per second, and its rate then dropped to between 46,000 and 140,000. The [probable cause](scale.md#those-two-failures-on-one-machine) is a limit on open table files that later commits raise. After the load ended, the coordinators were restarted with a smaller fleet, which slowed the backlog further.

One more run, `--profile 3000:10s,3000-250000:5s,250000:120s`, had these events in place of the periodic faults. Every operation finished.

| Event | Result |
|---|---|
| The ramp of 5 s | p99 reached 12 s, and the backlog cleared 22 s after the ramp's end. |
| A store node is frozen and then killed | That second's p99 was 52 / 434 ms. |
| All 60 instances are killed at the peak | Latency was normal after 22 s (goal: 30 s). Store reads peaked at 97,000 per second, of a budget of 200,000. |

### Cost

The fleet was back at 10 instances, besides the frozen one, 40 s after the load fell (goal: 90 s). Instance-seconds were 1.35 times those of a fleet that follows
the load perfectly (goal: 1.5). A day with two one-hour bursts, computed from that run at one core per instance:

| Allocated core-hours | Autoscaled, 10 to 43 instances | Fixed at 43 |
|---|---|---|
| Namenodes | 306 | 1,032 |
| Store and coordinators, which do not scale | 2,208 | 2,208 |
| Total | 2,514 | 3,240 |

### Hundreds of instances

These runs set `autoscaler.target.rate=410`, which puts five instances on each 4-core machine.

**To 600 instances at 250,000 ops/s**, with the same faults. **One of two runs failed.**

| Run | Result |
|---|---|
| 36403eb with diagnostic logging; an empty namespace, 16 store nodes, held 30 s (plotted) | Every operation finished. Worst-window p99 was 126 / 246 ms, beside a round trip p99 of 23 to 61 ms. |
| Held 2 minutes | p99 per second was at most 123 / 238 ms until the ramp's last second. The rate then fell to about half, and 4.8 million of 37.8 million operations did not finish. |

The cause is not confirmed; see [the journal](scale.md). Setup had grown both fleets to about 25, and neither run showed the return to 10.

![Load, instance count and p99 with 600 instances](images/fleet-600.svg)

**Stampede:** `spate chaos run stampede --from 20 --to 500 --duration 150s --rate 2000`, beside `pipeline` at 40,000 ops/s with 2% cold entries.
The baseline is the last 10 s before the growth, because the earlier seconds had the failed run's backlog.

| | Measured | Goal |
|---|---|---|
| Store reads while growing from 20 to 500 in 30 s | 3,990 → 4,110 per second | 1.5 times |
| `pipeline`'s p99 per second meanwhile | 59 to 79 / 48 to 72 ms → at most 106 / 134 ms | 2 times |
| All 500 killed at once | **Not recovered after 25 s**, when the run ended; 18 s in a run of 36403eb | 30 s |

**Invalidation storm:** `spate chaos run storm --duration 30s --rate 4000`, beside the same load on those 500 instances. The report lists each write's sharer count, 453 to 492.

| Frozen sharers | Writes | Latency | Goal | p99 below the directory (68 / 83 ms before the writes) |
|---|---|---|---|---|
| 0 | 5 | **53 to 117 ms** | 50 ms | 48 / 65 ms |
| 1 | 4 | 253 to 311 ms | 350 ms | 49 / 63 ms |
| 20 | 4 | 228 to 305 ms | 350 ms | **208 / 250 ms**; the frozen instances own partitions too |

Such a write waits twice, for a ping and an invalidation, for the slowest of its sharers.

**On one machine** with 32 cores, 600 instances were ready in 77 s and used 32 GiB. `spate chaos run storm --rate 500 --frozen 1` passed on them (720eae6).

    spate cluster up --dir D --instances 600 --set lease.duration=2s --set autoscaler.target.rate=417 --set invoker.capacity=620 \
        --set 'instance.jvm.options=-XX:+UseSerialGC -Xmn4m -XX:-AOTReplayTraining'

### Throughput

Closed loop, for 15 s after a warm-up, on a fixed fleet with one instance per machine. Cores include the store and the coordinators.

| Command | Fleet | ops/s | Goal | p50 | Server CPU per operation |
|---|---|---|---|---|---|
| `spate bench run spotify --workers 10700` | 4 instances, 28 cores, an empty namespace | 512,000 | | 14 / 25 ms | 12 µs |
| `spate bench run spotify --workers 139000` | 52 instances, 300 cores | 3,873,000 | 2,500,000 | 33 / 44 ms | 15 µs |
| `spate bench run rename-directory --workers 14000` | 50 instances, 24 store nodes, shortly before e9138fa | 186,000 | 80,000 | 70 ms | 365 µs |

Per core, `spotify` on 300 cores has **71% of its rate on 28** (goal: 80%).

## Speed on one machine

All figures are from 32-core AMD EPYC virtual machines, generator included: loopback without TLS (round trip 0.10–0.12 ms), three replicas, fsync (0.29–0.33 ms),
an ordinary user, shared sessions, and 20,000 shared files plus what the run creates. Except for the bursts, the machines had touched 48 GiB of their memory beforehand.
Their hosts had other tenants. A cell with three values lists three runs in order. No run had a wrong or missing answer.
The first table's one-directory and 4-instance rows are from 2c143f8, at a round trip of about 0.2 ms; other rows are from 2336d6b unless stated.
Those two precede release 0.1.0. Rows marked 9030d30 are later. **At 65f9810, saturated `pipeline` ran at 0.72 times that release's rate, and cached stats at 0.97 times**; [the journal](cpu-per-operation.md) has the comparison.
[Benchmarking](../docs/benchmarking.md) describes the workloads and HDFS's tuning; [scale](#full-scale) has separate machines.

`bench/half-rate.sh WORKLOAD[:SEED]...` saturates a running cluster with each workload, and then runs it at half that rate with a kill and a freeze.

### Against HDFS and the targets

```sh
export WARMUP=2s
DURATION=8s JIT_WARMUP=20s bench/single-machine.sh 'pipeline|pipeline-small|create-hot|mkdir-hot|hdfs-pipeline'
DURATION=3s JIT_WARMUP=12s bench/single-machine.sh 'core-.*|unloaded-.*|probes'
```

| | Spate | Reference, same machine | Target | Met |
|---|---|---|---|---|
| `pipeline`, operations/s, 11 instances (65f9810) | 294k, 300k, 321k | HDFS, in earlier runs: 25.0k, 30.3k, 31.7k | 250k, and 5× HDFS | Yes: 9–13× |
| `pipeline`, server CPU per operation, 4 instances (224k, 234k, 239k operations/s) | 41, 40, 37 µs | HDFS: 107, 85, 79 µs | Half of HDFS | Yes: 2.1–2.6× less |
| The same, 11 instances (9030d30) | 51, 60, 49 µs | | Half of HDFS | No: 1.7× less, by the medians |
| Cached stats/s on one instance, pipelined (9030d30) | 404k, 374k, 429k | Echo, in earlier runs: 852k, 991k, 941k | 300k | Yes |
| The same, 64 separate clients | 61k, 66k, 69k | Echo: 86k, 82k, 78k | 70% of echo | Yes: 71–88% |
| One client, stat p50 | 0.127, 0.135, 0.127 ms | Echo: 0.100, 0.113, 0.116 ms | 1.3× echo | Yes: 1.09–1.27× |
| One client, create p50 | 1.11, 1.06, 1.03 ms | Commit: 0.96, 0.91, 0.88 ms | 1.3× echo plus commit | Yes: 1.03–1.05× |
| Creates/s in one directory | 125k, 132k, 138k | | 120k | Yes |
| Mkdirs/s in one directory | 116k, 124k, 132k | | 120k | In two runs of three |

- The host withheld 44, 2 and 3 core-seconds from the runs of 2c143f8, and 133, 60 and 31 from those of 2336d6b.
- HDFS runs in the cheapest configuration that we found, pinned to 4 cores with 256 workers. Spate's 4 instances are the counterpart: fewer instances get larger batches.
- The commit is timed by the namenode during those creates. The hardware's floor for a create, three round trips and an fsync, is 0.61–0.67 ms; a create takes 1.6–1.8 times that.
- One directory's writes run on one event loop. They slow down by about 15% once the directory outgrows the cache, near 1.5 million entries.

### Every operation

One run at saturation on 11 instances: `DURATION=3s WARMUP=2s JIT_WARMUP=12s bench/single-machine.sh`. Cells are operations/s and server CPU per operation.

| Operation | 1,000 directories | One directory | Other shapes |
|---|---|---|---|
| stat | 1,186k, 5.4 µs | 581k, 3.4 µs | Missing name: 1,238k, 5.0 µs. Depth 2: 1,300k, 5.3 µs. Depth 20: 1,064k, 5.4 µs. One file: 498k, 4.7 µs. A directory of a million files: 109k, 34 µs. |
| list of 20 entries | 818k, 6.2 µs | 344k, 9.8 µs | A million entries: 0.56 s |
| create | 281k, 46 µs | Above | Depth 20: 311k, 44 µs. Alternating with delete: 328k, 40 µs. |
| mkdir | 278k, 52 µs | Above | `mkdirs` of three levels: 50k, 379 µs |
| rename | 257k, 61 µs | 109k, 51 µs | Across directories: a file 97k, 168 µs; a directory 77k, 254 µs |
| setattr | 342k, 45 µs | | One file: 154k, 25 µs |
| `write-heavy` | 187k, 97 µs | | |
| `spotify` | 866k, 12 µs | | |

Cold reads of 20 million imported files reach 47k stats/s at 241 µs, or 32k lists/s at 351 µs, with 1.7 and 2.5 store reads each.
Those two ran on 14 shared cores, with 5 instances and the store's files in memory.

The traces of `bench/generate-trace.py` are replayed by 1,000 workers in a closed loop, for 2 to 7 s each.

| Trace | Operations/s | CPU, µs | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| `existing-mkdirs`: mkdirs before each create | 218k | 55 | | 16 |
| `lock-file`: all race for one name | 207k | 13 | 13 | 15 |
| `ancestor-chmod`: the top directory keeps changing | 172k | 46 | 16 | 23 |
| `missing-paths`: stats below missing directories | 128k | 102 | 58 | |
| `empty-directories`: mkdir, list, delete | 99k | 148 | 16 | 27 |
| `moved-trees`: rename a tree, read it, delete it | 89k | 153 | 30 | 59 |
| `spool`: every file passes through two directories | 82k | 60 | 15 | 37 |
| `changing-listing`: lists of 5,000 changing entries | 73k | 41 | 78 | 41 |
| `deep-trees`: mkdirs of 1 to 30 new levels | 9k | 2,092 | 25 | 647 |

### Bursts and saturation

`bench/burst.sh` runs these three rows of `pipeline` on a new default cluster, so they include JIT compilation. The bursts have 40,000 workers, and an instance is killed or frozen every 10 s.
These are three runs of commit 1390f51c, after the AOT cache was recorded; the host withheld 14, 17 and 5 core-seconds from them. A build's first cluster has no such cache, and is slower. The last row has two runs of an earlier commit. Pairs are reads / writes.

| | Runs | Target |
|---|---|---|
| Burst to 100,000 ops/s: worst-window p99, ms | 18 / 39, 21 / 50, 15 / 40 | 10 / 30 |
| Its read p50, ms | 0.73, 0.72, 0.67 | 0.5 |
| Its server CPU per operation, µs | 217, 210, 189 | 100 |
| Saturated, thousand ops/s | 240, 227, 261 | 550 |
| Burst to 250,000 ops/s: worst-window p99, ms | 506 / 467, 295 / 266 | 25 / 50 |

The [trash](trash.md#cost) costs 11% of the saturated rate, against a goal of 5%. One machine has little slack for a failover at 250,000 ops/s. Below saturation batches are small, and an operation costs several times more.

### Through mounts

[`bench/compare-mounts.py`](../docs/benchmarking.md#comparing-with-cephfs) on commit 2559b3f9, alternating three times with CephFS 16.2 and `ceph-fuse`. Each run has a new default cluster and two shared mounts
with `client.cache.mode=leased`, so it includes JIT compilation. The host withheld 246, 11 and 2 core-seconds from Spate's runs, and 243, 16 and 1 from those of CephFS. That commit has no trash, and sends one request less for some closes. No answer was wrong or stale.
Figures are medians, with Spate's range. The last column is how many times faster Spate is.

| | Spate | CephFS | Ratio |
|---|--:|--:|--:|
| `tasks` a second, 32 workers | 94 (34–104) | 24 | 3.9 |
| Its worst-window p99 of reading calls, ms | 8.8 (7.9–28) | 39 | 4.4 |
| Of writing calls, ms | 26 (23–77) | 59 | 2.3 |
| Its requests; commits per call | 0.50; 0.31 | | |
| 1 GiB written with `fsync`, MB/s | 683 (543–703) | 349 | 2 |
| Read on the other mount, MB/s | 1,040 (635–1,140) | 371 | 2.8 |

| `mount-benchmark`, ms | Spate | CephFS | Ratio |
|---|--:|--:|--:|
| Stat at depth 8 | 0.0038 (0.0037–0.0059) | 1.5 | 398 |
| Open, read 4 KiB, close | 0.27 (0.24–0.35) | 1.1 | 4 |
| Create 4 KiB | 4.7 (3–8.1) | 2.4 | 0.51 |
| The same with `fsync` | 3.8 (3–8.5) | 6.6 | 1.7 |
| `mkdir -p`, 5 levels | 17 (12–25) | 13 | 0.77 |
| Rename | 1.7 (1.6–3.7) | 5 | 2.8 |
| Create 10,000 empty files | 19,800 (17,400–31,500) | 10,700 | 0.54 |
| `ls -l` of them on the other mount | 254 (215–316) | 9,520 | 37 |
| The same again | 147 (126–176) | 6,000 | 41 |
| `tar -x`, 1,000 files | 4,680 (4,090–8,630) | 2,600 | 0.56 |
| `git status`, 1,000 files | 58 (49–81) | 533 | 9.2 |
| Import 300 Python modules | 300 (271–442) | 2,500 | 8.3 |
| 160 tasks in 16 processes | 1,710 (1,620–2,740) | 2,450 | 1.4 |
| The other mount sees a create | 2.4 (1.9–3.2) | 13 | 5.2 |
| It sees an overwrite | 2.3 (1.9–3.1) | 6.8 | 3 |
| It sees an unlink | 2.1 (2–2.8) | 4.5 | 2.1 |
| Geometric mean | | | 4 |

CephFS answers a create before it is durable. Spate's runs, cluster start included, used 1,400 to 1,800 core-seconds, and those of CephFS about 530.

### An instance

```sh
bench/instance.sh
```

One run of commit 314638c:

| | Measured | Target |
|---|---|---|
| Start to first reply, idle machine | 376 ms | 1 s |
| The same at 100,000 operations/s | 496 ms | 1 s |
| Start to first reply as an owner, at that load | 2.5 s | |
| Resident memory of an idle owner of all 8,192 partitions, after 10 s | 127 MiB | 150 MiB |
| Its CPU time from 20 to 30 s | 3.6% of a core | |
| Heap per cached entry, in directories of 1,000 files | 122 bytes | 200 |
| The same, in directories of 20 files | 154 bytes | 200 |

A start counts from when the invoker accepts it, and uses the AOT cache, which a build's first invoker creates in about 20 s.
The first reply is relayed: an instance that joins a running fleet gets its partitions later. On a machine with no free core the first reply took 2.4 s.

### TLS

`pipeline` on 6 instances at a load average near 50 cost 47, 44 and 42 µs per operation with `--set tls.mode=always`, and 46, 41 and 44 µs without.
The difference is within the noise.

## Large subtrees and overload

Measured on virtual machines with 4 cores (AMD EPYC on the one that was checked) and 16 GiB, on shared hosts and a tunnelled network, so speeds vary between machines and runs.
Three machines each ran a store node and a coordinator, with three shards. A round trip to a namenode took 1.5 to 4.5 ms over TLS, and an fsync 0.5 ms.
The load ran as an ordinary user. No answer was wrong.

### A directory of 5 million files

Four instances and one generator machine; one run per column. The tree had four invoker machines; the flat directory had two, and `--duration 60s`.

```sh
spate chaos run subtree --files 5000000 --creators 5000 --create-interval 2s --rate 1000 --duration 120s [--tree]
```

The 5,000 workers together create about 2,500 files per second inside the directory while it is renamed twice a second. Each acknowledged
file was listed once, and no reader saw both names or neither.

| | Target | Flat | Tree |
|---|---|---|---|
| Longest rename | 100 ms | 33 ms | 39 ms |
| Longest rename while an instance that caches it is frozen for 20 s | 600 ms | 216 ms | 411 ms |
| Other traffic's p99, read / write, before the delete | | 12 / 21 ms | 23 / 39 ms |
| The same as reclamation begins | 1.5 times that | 12 / 21 ms | 21 / 36 ms |

Reclamation proceeds at about 8,000 entries per second.

### Recursive delete

Deleting one's own tree takes one commit. If the tree has directories of another user, directories without full access for their owner, or
directories that 0.1.0 created, those are [visited](invariants.md#recursive-delete) first. Other operations continue meanwhile. A superuser needs no visit.
The delete of a tree with hard links also [waits for their counts](../docs/guarantees.md#link-counts).

These runs of `spate bench replay` had 8-core machines, six instances and connected clients, with 1,000 stats and 200 writes per second below the deleted directory. One run each.

| Tree | Clients that delete it at once | Longest delete | Longest stat meanwhile | Longest write meanwhile |
|---|---|---|---|---|
| Own, 5 million files in 500,000 directories | 1 | 13 ms | 9 ms | 10 ms |
| The same | 1,000 | 62 ms | 36 ms | 29 ms |
| 150,000 directories of another user | 1 | 3.2 s | 72 ms | 115 ms |
| The same | 1,000 | 5.0 s | 63 ms | 131 ms |

The target is 100 ms for all but the delete of a foreign tree, so **the longest write misses it** there; the writes' p99 was under 93 ms.

A visit scans a large directory for its subdirectories at about 2 million entries per second. It reads 1,000 entries per round trip instead if the directory is sticky and another user's,
or if the store is PostgreSQL; for millions of entries, raise `client.deadline` then.

### Three times the capacity

A fleet capped at two instances, each on its own machine, and two generator machines with `--shard I/2 --start-at T --threads 2`.
The last two commands alternated three times.

```sh
options="pipeline --probe-rate 100 --warmup 3s --timeout 30s"
spate bench run $options --workers 4000 --duration 20s --rate 20000      # light load
spate bench run $options --workers 4000 --duration 20s                   # capacity
spate bench run $options --workers 40000 --duration 40s --rate 330000    # overload
```

A worker has one operation in flight, so the servers face 40,000 at once and the excess waits in the generators. That backlog keeps the fleet
overloaded for 70 s, and what remains is reported as unfinished.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Capacity, operations/s | 85,400 | 94,000 | 84,300 |
| Goodput over the 70 s | 82,200 (96%) | 73,800 (79%) | 67,000 (80%) |
| After the first 10 s | 102% | 80% | 83% |

**The target of 85% is missed in two runs of three.** Ten times the workers have ten times the working set, which makes each operation slower; refusals cost little.
The first seconds also include every worker's creation of its directories, which counts as one operation but takes several requests.

No lease lapsed (`spate_lease_lapses_total`). An instance's queue holds at most 32 MiB of requests.

A light session does not wait in the heavy senders' queue, and all of its operations finished. Its median rises by 1 to 4 ms, and **its p99 by a factor of two to six**:

| Session of 100 operations/s, ms | Read p50 | Write p50 | Worst-window read p99 | Worst-window write p99 |
|---|---|---|---|---|
| Light load | 2.9 | 9.9 | 10 | 36 |
| At capacity | 3.6 to 4.0 | 12 to 13 | 22, 18, 20 | 89, 63, 70 |
| Overload | 3.6 to 4.4 | 13 to 14 | 24, 58, 31 | 77, 87, 63 |

Commit 2c143f8 was measured only on 14 cores of one busy machine, without TLS: capacity for 10 s, then `--rate 450000 --duration 30s --timeout 5s`, three times.
Goodput was 92, 101 and 91% of 76,800, 81,800 and 87,800 operations/s. No lease lapsed, and an instance's resident memory peaked at 1.56 GiB with the default heap of 1.5 GiB.
The light session's read p99 was **44, 39 and 27 ms**, against 6 ms under light load.

### Sessions with their own sockets

Six machines for namenodes and three generator machines, about a seventh of [the full burst](#full-scale). Each row is one run, and pairs are reads / writes.

```sh
spate bench run pipeline --clients separate --workers 6000 --threads 1 --shard I/3 --start-at T OPTIONS
```

| Options | Instances | p50 | Worst-window p99 | A direct session's p50 meanwhile |
|---|---|---|---|---|
| `--rate 18000 --duration 15s --probe-rate 100` | 6 | 8.5 / 17 ms | 40 / 81 ms | 3.6 / 11 ms |
| `--rate 36000 --duration 15s --probe-rate 100` | 6 | 16 / 28 ms | 92 / 160 ms | 6.5 / 19 ms |
| `--profile 500:5s,500-36000:60s,36000:60s --fault-interval 35s` | 6 to 9, autoscaled | 17 / 33 ms | 469 / 750 ms | |

Each operation costs packets that cannot be batched. On such machines, plan 6,000 operations/s per namenode machine and 12,000 per generator machine.

At 36,000 operations/s, resetting 4,000 of the connections at once raised the other sessions' read p99 from about 50 ms to 103 ms for three seconds. The reset sessions waited up to 5 s,
with 2,000 of them reconnecting on each generator thread. No lease lapsed and no operation failed, then or when all 6,000 were reset.

## Cost of each interface

### Latency

One caller, paths of three components, interfaces interleaved in random order. A list row is the whole
directory; a create includes the close. Everything ran on one 32-core AMD EPYC virtual machine with ext4:
two namenodes, 64 partitions, three store nodes. Other work kept the load average at 30 or more, and
this is one run, so trust the ratios more than the times.

```sh
./mvnw -Dquick -DskipTests=false -Dtest=none \
  -pl interop -am verify '-Dit.test=InterfaceBenchmark#printLatencies' -Dentries=100    # or 1000000
```

| Median, ms | Entries | Java | Hadoop | WebHDFS | Mount |
|---|---:|---:|---:|---:|---:|
| list | 100 | 0.40 (1.00×) | 0.48 (1.19×) | 1.71 (4.26×) | 2.52 (6.29×) |
| stat | 100 | 0.35 (1.00×) | 0.36 (1.06×) | 0.94 (2.72×) | 2.01 (5.82×) |
| create, 0 bytes | 100 | 2.39 (1.00×) | 2.56 (1.07×) | 3.23 (1.35×) | 5.03 (2.11×) |
| create, 4096 bytes | 100 | 6.55 (1.00×) | 6.69 (1.02×) | 8.08 (1.23×) | 9.93 (1.52×) |
| rename | 100 | 1.74 (1.00×) | 1.79 (1.03×) | 2.73 (1.57×) | 4.85 (2.79×) |
| list | 1,000,000 | 1057.62 (1.00×) | 815.52 (0.77×) | 1756.86 (1.66×) | 1475.81 (1.40×) |
| stat | 1,000,000 | 0.35 (1.00×) | 0.37 (1.06×) | 0.95 (2.75×) | 1.92 (5.54×) |
| create, 0 bytes | 1,000,000 | 2.69 (1.00×) | 2.92 (1.08×) | 3.83 (1.42×) | 5.55 (2.06×) |
| create, 4096 bytes | 1,000,000 | 5.48 (1.00×) | 5.59 (1.02×) | 6.87 (1.26×) | 8.91 (1.63×) |
| rename | 1,000,000 | 1.79 (1.00×) | 1.79 (1.00×) | 2.55 (1.42×) | 5.35 (2.98×) |

- **Hadoop** sends the same requests, and builds a `Path` per entry. In a long listing other threads
  decode pages while the next is fetched, which hides that cost if a core is free.
- **WebHDFS** adds an HTTP round trip, and about 200 bytes of JSON per listed entry.
- **The mount**, here a private one in the cache mode `off`, is the slowest, because the kernel looks up each component: this
  stat is four round trips, and this rename looks up both paths first. Its [cache](../docs/mount.md#cached-names-and-attributes) saves those.

### Directories and links

A [directory's times](../docs/client.md#directory-times) cost one more request, and so does a [followed link](../docs/client.md#symbolic-links). In a listing a link costs two.
The Java client follows no link here. The command is the one above with `#printCostOfDirectoriesAndLinks`; this is one run at a load average of about 90.

| Median, ms | Entries | Java, no directory times | Java | Hadoop |
|---|---:|---:|---:|---:|---:|
| list, directories | 100 | 2.10 | 7.01 | 7.79 | 11.87 |
| stat, directories | 100 | 0.76 | 1.23 | 1.33 | 3.39 |
| list, links | 100 | 1.11 | 1.08 | 8.47 | 10.99 |
| stat, links | 100 | 0.36 | 0.36 | 1.01 | 2.47 |
| list, directories | 100,000 | 634 | 2,489 | 2,975 | 3,240 |
| list, links | 100,000 | 238 | 182 | 4,439 | 4,590 |

## Faults

Hardware: virtual machines with up to 12% CPU steal: 3 coordinators of 2 cores, and 4 store nodes, 8 invokers and 1 controller of 4 cores. A round trip of 2.8 ms, TLS on, 4 shards,
10 instances, 6,800 operations/s, commit 19fce66. A script signalled store nodes, coordinators and invokers during the third command.

    spate chaos run random --rate 6000 --duration 200s --faults kill_instance,freeze_instance --fault-duration 1500ms --fault-interval 2500ms --seed 1
    spate chaos run storm --rate 6000 --duration 100s --frozen 1
    spate chaos run random --rate 6000 --duration 330s --fault-interval 60m

Without a fault, the longest operation of a second typically takes 60 to 100 ms, and at times 280 ms.

| Fault | Times | Median stall | Longest | Bound |
|---|---|---|---|---|
| Owner killed | 34 | 156 ms | 226 ms | 600 ms |
| Owner frozen | 27 | 342 ms | 546 ms | 600 ms |
| One of a write's 8 or 9 sharers frozen | 14 | 263 ms | 337 ms | 350 ms |
| Store leader killed or frozen | 12 | 596 ms | **1,130 ms** after a lost election round, otherwise 663 ms | 1 s |
| One coordinator or invoker killed or frozen | 10 | none above the background | | none |

Commit 971a70b, which is later, makes a lost election round rarer and shorter; see [store.md](../docs/store.md). [The audit](independent-audit.md) has later commits on one machine.

| Outage of 30 s, once each | Throughput is back within (bound: 5 s) |
|---|---|
| All store nodes frozen | 1 s |
| All store nodes killed | 4 s |
| Two coordinators frozen | 1 s |
| Two coordinators killed | 3 s |

No answer was wrong, and the backlog was gone 7 to 10 s after each outage. Network cuts were measured once or twice each, at commit 381dfd6, with 3 store nodes and 6 invokers:

| Cut | Longest stall |
|---|---|
| A namenode machine from the store, from its peers, or from some of them | 1.5 to 1.8 s |
| A coordinator, a store node and a namenode machine from the other servers | 643 ms |

### Power losses and cuts of store machines

The other figures on this page predate the store's own Raft implementation. These are from [the audit](independent-audit.md#pass-14-power-losses-and-network-partitions) of commit d876d3d, under its recorder's
load of about 3,000 operations/s, with `store.snapshot.mib=1`, which shortens the log replay. Each of three 4-core virtual machines had a store node, a coordinator and an invoker.

| Fault | Times | Result |
|---|---|---|
| One machine loses power | 5 | longest stall 0.76 s |
| One machine is cut off, wholly or partly | 6 | longest stall 0.95 s |
| Two machines lose power | 2 | all waiting operations are answered 3.0 to 5.0 s after the last restart |
| All three lose power | 3 | likewise after 3.3 to 4.8 s |

### Thirty minutes of `random`

One run at commit 2336d6b, on the same machines with 12 invokers and 3 controllers, at a round trip of 3.5 to 3.9 ms. Four invoker machines were destroyed in the sixth minute and not replaced.

    spate chaos run random --rate 9300 --duration 30m --fault-interval 2500ms --seed 1
    spate chaos run random --rate 9300 --duration 30m --fault-interval 60m --seed 2     # checked load only; likewise with --seed 3

| Measure | Result |
|---|---|
| Operations | 52.9 million, 29,400/s, on 6 to 21 instances |
| Verdict | no wrong answer, no unfinished operation, fsck clean |
| Faults from the controller | 625: 216 kills and 239 freezes of instances, 41 kills and 45 freezes of clients, 84 resizes |
| Faults from a script | 28 of store nodes and 14 of coordinators, each killed or frozen for 2 s |
| Latency from the scheduled start, worst controller | median 9 ms for reads and 19 ms for writes; p99 242 ms, p99.9 506 ms, longest 2.4 s |
| Stall after an instance was killed | median 344 ms, longest 1.1 s |
| Stall after an instance was frozen | median 474 ms, longest 1.2 s |
| Longest latency around a store node's fault | median 635 ms, longest 1.5 s |

Here faults overlap with each other and with resizing, and **the bounds do not always hold**. Counted from the scheduled start, the first controller saw more than 600 ms around 19 of the 204 kills and 35 of the 222 freezes
that were not next to a store fault, and more than 1 s around 3 of the 28 store faults.

[The journal](chaos.md) has a run on saturated machines.

## The store

On one machine, with `--rate 2000 --clients 2 --set store.shard.count=3` and four faults each, the longest commit took 72–136 ms with
`--fault KILL` and 403–424 ms with `--fault STOP` in the benchmark below.

The other figures are from the Raft library that the store used before format 3. [The journal](store-raft.md) compares the two implementations.

`StoreBenchmark` starts three node processes on one machine, with fsync on and TLS off. Its commit
is that of a file creation: a header and three puts, on a random partition. CPU counts all three
nodes. The hardware is a 32-core AMD EPYC virtual machine with one disk.

    ./mvnw -q -Dquick -pl cli -am package && ./mvnw -q -pl store -am test-compile
    java -cp 'store/target/test-classes:cli/target/lib/*' io.spatefs.store.StoreBenchmark OPTIONS

| Options | Result |
|---|---|
| none: 100,000 commits/s on 8 shards | 45–47 µs of CPU per commit; p50 5.5 ms; p99 13 ms in the worst 5 s |
| `--set store.shard.count=3 --windows 10` | 48–50 µs; p50 3 ms; p99 8 ms in the worst 5 s |
| either | Cold processes read and claim all 8,192 partitions in 0.2–0.3 s |
| `--load 64` † | 1.4 million entries/s loaded, at 1.6 µs of CPU each; 2.1 million/s scanned; 24 bytes per synthetic entry and replica |

The first two rows are three runs each and include snapshots. They leave out the first 10 s: a node
that goes from its start straight to full load has a p99 of 0.3 s until it is compiled. The row with †
is a single run while other work oversubscribed the machine.
These rows were measured with `store.snapshot.mib=64`.

The following are from 4-core virtual machines with a round trip of about 2 ms and TLS on. The first
four rows are three runs against four new nodes with four shards, over 5 s windows, ramp included.
Each of three more machines ran `StoreBenchmark` with:

    --overwrite-store CONFIG --machines 3 --machine INDEX --clients 12 --rate 24000 --read-rate 4000 --ramp 2

The fault rows are from `spate bench run pipeline --rate R` with 8 shards on three or four nodes.
All but the import and the first pauses were measured with a pre-touched heap and 1 MiB regions.

| Measurement | Result |
|---|---|
| Commit, at 6,000/s per node | p50 6–9 ms; p99 17–20 ms in the worst window |
| The part of it inside the leader, over 10 s windows | p50 3.7–4.5 ms; p99 8–12 ms |
| Point read | p50 2.3–4.6 ms; p99 10–14 ms in the worst window |
| Collector pauses | 2–9 ms every 4 s. The first two touch new memory, and took up to 236 ms with a whole cluster on one such machine |
| A leader is killed, frozen, cut off or powered off, at 10,000 operations/s | In 36 faults, write p99 of that second 0.42–0.58 s; longest operation 0.73 s. A split vote adds about 0.25 s |
| The [bulk import](#size) of 2.3 billion entries on 20 nodes | No leader change in two runs; the longest collector pause was 336 ms |
| All nodes lose power for 30 s, at 10,000 or 40,000 operations/s | In 12 runs, 80% of the throughput is back 3.0–4.1 s after the processes start |

## PostgreSQL against the default store

`spate bench run WORKLOAD --rate 20000 --duration 10s`, three alternating runs each, on a shared 32-core
AMD EPYC machine at a load average of 54 to 90. Both have 3 namenodes, 4 shards and 3 copies; PostgreSQL
15 is one primary with two standbys (`ANY 1`) and 1 GB of shared buffers. Store CPU counts store nodes
and all PostgreSQL processes, which `spate bench` alone does not see. These runs did not include the
checks after each commit, which add four queries and up to three round trips to every host.

| | Default | PostgreSQL |
|---|---|---|
| `pipeline`, store CPU per operation | 130–136 µs | 167–189 µs |
| `pipeline`, write p99 | 68–78 ms | 41–79 ms |
| `spotify`, store CPU per operation | 70–83 µs | 93–103 µs |
| `spotify`, write p99 | 8–12 ms | 13–15 ms |
| Bytes per imported entry and copy | [see import](#import) | 228 |

## Import

Single runs on a busy, shared 32-core AMD EPYC machine, with three store nodes on loopback. CPU time is
the importer's. The first row has 8,192 partitions, and the others 128. Checksums are not included: they add the time to read the source, in each share and again on resuming.

| Arguments | Entries | Time | CPU time | Table bytes per entry and replica |
|---|---|---|---|---|
| `--bulk --threads 4 --synthetic files=2000000000 --shard 1/60` | 38.4 million | 54 s | 113 s | 28 |
| `--bulk --threads 4 --synthetic files=30000000` | 34.5 million | 31 s | 62 s | 28 |
| `--bulk --threads 4 --listing` | 1 million | 15 s | 26 s | |
| `--bulk --threads 4 --tree` | 1.05 million | 24 s | 64 s | |
| `--bulk --threads 4 --copy --tree`, files of 4 KiB | 53,000 | 38 s | 73 s | |
| `--bulk --threads 4 --copy --tree`, files of 256 MiB | 9 | 6.4 s | 14 s | |
| `--synthetic files=400000`, three namenodes | 460,000 | 15 s | | |

Reading and sorting a tree or a listing is not divided among shares. It took 17 s of the tree's 24, which extrapolates to 10 hours for 2 billion files.
Each replica also kept up to 150 MiB of Raft log. Names with more entropy than the generator's take more space.

## Backup and restore

Single runs with `--threads 4` and 128 partitions, on a 32-core AMD EPYC machine with three store nodes on loopback and one virtual disk. Other work kept
its load average between 40 and 80. Small files are bound by one fsync each, so more threads help.

| | 50,000 blobs of 4 KiB | 50,000 adopted files of 4 KiB | 8 blobs of 256 MiB |
|---|---|---|---|
| First `spate backup` | 24 s | 41 s | 4.9 s |
| `spate restore --verify-only` | 4.0 s | | 1.7 s |
| `spate restore` | 20 s | 34 s | 5.3 s |

`spate backup --metadata-only` of a million adopted files took 5.2 s, and 22 bytes per entry.

## fsck

Single runs on a busy, shared 32-core AMD EPYC machine, with three store nodes on loopback.

| | Time | CPU time |
|---|---|---|
| `spate fsck --threads 4`, 34.5 million entries without contents | 22 s | 33 s, without the store |
| `spate fsck --threads 4`, a million adopted files | 23 s | 39 s |
| `spate fsck --threads 4 --checksums`, 2 GiB in the page cache | 3.1 s | 7.5 s |
| Share 0's merge of 2.3 billion entries, 4 threads, summaries generated in the process | 205 s | 593 s, generator included |

## File contents

One thread of [ContentsBenchmark.java](../examples/java/ContentsBenchmark.java), with a local cluster and ext4 on an overloaded, shared
32-core AMD EPYC machine. Reads come from the page cache. The range is that of three runs.

| | |
|---|---|
| Random read of 4 KiB | 28 to 30 µs |
| Open, read 4 KiB, close, repeatedly | 0.2 to 0.6 ms |
| Create 4 KiB and close | 14 to 18 ms |
| Append 100 bytes and publish | 9 to 12 ms |
| Four random overwrites of 4 KiB in a file of 1 GiB, and publish | 14 to 21 ms |

SHA-256 and AES limit one core to about 900 MB/s. So a large sequential write or read uses several, with up to 4 MiB in progress. A process has at most 64 MiB in progress in each direction,
or 1/32 of its heap. A write can therefore report a full disk that earlier bytes have met; those are kept. Adopted sources are read by one thread. A JVM that runs with `-XX:TieredStopAtLevel=1` is
more than ten times slower, because only the optimizing compiler uses the processor's instructions for them.

## Deployment under systemd

This page was followed under systemd 252 on three 4-core AMD EPYC virtual machines, each with a store node, a
coordinator, an invoker and a third of the load. Settings were the defaults: ten namenodes, TLS on. The load was
`spate bench run pipeline --rate 3000 --workers 300`. Single runs.

| Step | Time | Result |
|---|---|---|
| First start, until `spate status --wait` succeeds | 16 s | |
| Restart of each of the nine roles | 4 to 7 s each | No failed operation; fsck clean |
| `spate cluster replace-instances` | 70 s | No failed operation; p99 of one generator's worst second 0.7 s |
| Start after all processes and systemd itself were killed, without load | 11 s | Ready, unaided |

## Edge cases at full size

On 14 cores of a 32-core AMD EPYC machine that other work shared, with the store in a memory file system and at most 20,000 open files per process.
The command takes about half an hour. Every case passed, one of them slowly:

- The growing fleet's 100 new JVMs saturate those cores, and leases lapse hundreds of times before every operation finishes.
  [Give each namenode a core](../docs/deployment.md#sizing).

The 20 million entries were listed with a heap of 160 MiB in each namenode, and by `spate fs du` with 32 MiB. The first page took 14 ms. The median page of 1,000 entries
took 3.2 ms in the first fifth and 4.1 ms in the last, while writers added 481,000 files.

## The manual's figures before the last runs for 0.2

### Bursts and saturation on one machine

    bench/burst.sh

The script runs the `pipeline` workload on a new default cluster, so the figures include JIT compilation. A burst rises from 3,000 operations per second with 40,000 workers, while a namenode is killed or frozen every 10 s. Each cell lists its runs.

| Measurement | Result | Goal |
|---|---|---|
| Burst to 100,000 ops/s: worst-window p99, ms | 18 / 39, 21 / 50, 15 / 40 | 10 / 30 |
| Its read p50, ms | 0.73, 0.72, 0.67 | 0.5 |
| Its server CPU time per operation, µs | 217, 210, 189 | 100 |
| Saturated rate, ops/s | 240,000, 227,000, 261,000 | 550,000 |
| Burst to 250,000 ops/s: worst-window p99, ms (measured before the trash was added) | 506 / 467, 295 / 266 | 25 / 50 |

None of these goals is met. The first cluster of a build is slower, because it has no AOT cache yet.

The [trash](../docs/trash.md) costs 10% of the saturated rate. On a new cluster without a preceding burst, `spate bench run pipeline --warmup 8s --duration 20s` reached a median of 324,000 ops/s with it, and 359,000 without. An idle cluster of 10 namenodes uses about 0.55 cores.

### Bursts on separate machines

    spate bench run WORKLOAD --workers 40000 --profile 3000:5s,3000-250000:30s,250000:30s --fault-interval 10s

These runs were [a series](../docs/benchmarking.md#a-series-of-bursts) on 6 store nodes, 3 coordinators, 40 invokers and 12 load generators, before the trash was added. The workers of a generator shared its connections, and the fleet grew from 10 namenodes. The probe is a bare TCP round trip during the same run.

| Workload | Worst-window p99, ms | p50, ms | Longest, ms | Server CPU, µs | Most namenodes | Probe p99, ms |
|---|---|---|---|---|---|---|
| `pipeline` | 121 / 270 | 8.5 / 24 | 1,376 | 164 | 40 | 42 |
| `pipeline` | 201 / 158 | 7.4 / 23 | 668 | 154 | 40 | 44 |
| `pipeline` | 99 / 115 | 6.3 / 21 | 725 | 155 | 38 | 39 |
| `cromwell` | 76 / 110 | 6.4 / 19 | 659 | 140 | 37 | 37 |
| `pipeline`, to 500,000 ops/s | 3,178 / 3,211 | 21 / 37 | 6,128 | 111 | 47 | 47 |

Every operation finished, and the fleet used about 1.3 times the instance-seconds of one that follows the load perfectly. The goal is a worst-window p99 of 25 / 50 ms, or 1.25 / 2.5 times the probe's p99 if that is more. No run meets it, and [the journal](where-the-time-goes.md) shows where the time goes. One very large Spark job and some shapes of `random` have had a p99 of seconds at this rate.

### Many clients, mounts and zones

These runs had a quarter of that load, 62,500 operations or calls per second. They used 3 separate machines for the store and the coordinators, 10 or 12 for namenodes, and 10 with 8 cores for the load. Each row is one run, and [the journal](many-clients.md) has the others. They precede [changes to the caches](cache-traffic.md) and to the mount that aim at the second and third rows.

| Load | Result |
|---|---|
| `pipeline`, 10 clients | The worst-window p99 was 130 / 193 ms. |
| `pipeline --clients nodes`, 250 caching clients | The fleet fell behind, with a worst-window p99 of 3,572 / 3,703 ms. |
| `tasks --max-file-bytes 4096`, 50 new mounts | The cluster saturated near 25,000 calls per second. |
| `pipeline`, while one of three zones loses power | No operation failed. The longest took 1.45 s, and the p99 was normal after 6 s. |


### Through mounts, against CephFS

[`bench/compare-mounts.py`](../docs/benchmarking.md#comparing-with-cephfs) alternated three times between Spate and CephFS 16.2 with `ceph-fuse`, on one machine. Spate had two shared mounts with `client.cache.mode=leased`, and did not have the trash yet. The host withheld about 245 core-seconds from the first run of each.

The tables give medians, with Spate's range. A ratio above 1 means that Spate is faster.

| Measurement | Spate | CephFS | Ratio |
|---|--:|--:|--:|
| `tasks` per second, 32 workers | 94 (34–104) | 24 | 3.9 |
| Its worst-window p99 of reading calls, ms | 8.8 (7.9–28) | 39 | 4.4 |
| Its worst-window p99 of writing calls, ms | 26 (23–77) | 59 | 2.3 |
| Write 1 GiB with `fsync`, MB/s | 683 (543–703) | 349 | 2 |
| Read it on the other mount, MB/s | 1,040 (635–1,140) | 371 | 2.8 |

| `mount-benchmark`, ms | Spate | CephFS | Ratio |
|---|--:|--:|--:|
| Stat at depth 8 | 0.0038 (0.0037–0.0059) | 1.5 | 398 |
| Open, read 4 KiB, close | 0.27 (0.24–0.35) | 1.1 | 4 |
| Create 4 KiB | 4.7 (3–8.1) | 2.4 | 0.51 |
| The same with `fsync` | 3.8 (3–8.5) | 6.6 | 1.7 |
| `mkdir -p`, 5 levels | 17 (12–25) | 13 | 0.77 |
| Rename | 1.7 (1.6–3.7) | 5 | 2.8 |
| Create 10,000 empty files | 19,800 (17,400–31,500) | 10,700 | 0.54 |
| `ls -l` of them on the other mount | 254 (215–316) | 9,520 | 37 |
| The same again | 147 (126–176) | 6,000 | 41 |
| `tar -x`, 1,000 files | 4,680 (4,090–8,630) | 2,600 | 0.56 |
| `git status`, 1,000 files | 58 (49–81) | 533 | 9.2 |
| Import 300 Python modules | 300 (271–442) | 2,500 | 8.3 |
| 160 tasks in 16 processes | 1,710 (1,620–2,740) | 2,450 | 1.4 |
| The other mount sees a create | 2.4 (1.9–3.2) | 13 | 5.2 |
| It sees an overwrite | 2.3 (1.9–3.1) | 6.8 | 3 |
| It sees an unlink | 2.1 (2–2.8) | 4.5 | 2.1 |
| Geometric mean | | | 4 |
