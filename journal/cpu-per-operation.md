# CPU time per operation

**Problem.** A namenode needs about 25 µs for a `pipeline` operation when it is saturated on loopback, and several times that on separate machines.
A cached stat had also become a fifth slower than in release 0.1 ([speed.md](speed.md)).

## A namenode's machine

4-core virtual machines whose traffic passes a user-space tunnel; 10 warm instances, 6,250 operations/s each, TLS on, before directories were kept with their task.
The figures come from `perf record -a` on one machine, async-profiler on six, and the kernel's counters.

| Part | µs per operation | Floor |
|---|---|---|
| The loop's Java code | 49 | 20, as at saturation |
| The loop in the kernel | 23 | Proportional to packets |
| The loop in TLS, libc and the JVM | 9 | The same |
| Garbage collector | 9 | |
| Compiler, after a minute | 8 | 0 |
| The tunnel and its kernel workers | about 100 | None on a real network |
| The whole machine | 230 | |

- An operation takes about 1.5 data packets from the namenode. Pure acknowledgements add a fifth. Retransmissions were at most 2 per second.
- The loop wakes 1,600 times a second and runs four operations each time. Its profile is as flat as at saturation, so cold processor caches probably explain the factor of 2.4. The machines have no performance counters.
- The host withheld 0.5 to 0.6 cores from each machine.
- Safepoints took 0.19 ms at p50, 2.6 at p99 and 20 at most, and 0.04% of the time. Page faults were 0.3% of the loop's samples.
- A generator's loop needs 21 µs per operation, a quarter of it in the kernel. Its own delay had a p99 of 3 to 4.5 ms.

Only larger batches lower the first three rows and the tunnel's, and they cost latency ([send-pacing.md](send-pacing.md#one-flush-scheduler)).

## At saturation

The guess was that the codec dominates. Decoding and encoding are 18% of a cached stat and 9% of `pipeline`. Most samples fall on the first load of a partition's,
a directory's or an entry's objects. A hand-written codec was therefore not built.

One run on a busy 32-core machine, with three clusters of one instance side by side:

| Cached stat | Namenode's loop, µs | Generator's loop, µs |
|---|---|---|
| Before | 4.11 | 2.75 |
| **The changes below, together** | 3.87 | 2.55 |
| Also the JVM's default inlining limits | 3.47 | 2.53 |

- Client messages are parsed with reused builders. Any other field of an envelope falls back to the generated parser.
- A lookup no longer loads the partition's ownership state and header, or a directory's own copy of its owner's name.
- `SpatePath.resolve` validates only the new names.

They were not timed separately. A stat that follows links no longer parses the entry, and a signing key reuses its `Mac`; this workload uses neither.

**The inlining limits stay.** On separate machines the defaults, with a 1 GiB initial heap and a young collection every 10 s instead of 3, lowered the loop from 0.51 to 0.49 cores
and the collector from 0.06 to 0.03. The compiler rose from 0.05 to 0.10, in a somewhat younger fleet. That is no gain, and compilation is still part of a burst's tail.

## A miscompilation

OpenJDK's pull request 31842 confirms JDK-8385993, an incorrect escape analysis in `ReduceAllocationMerges` that causes null pointers. Other projects report wrong field values on JDK 25.
Namenodes now disable the optimization, as every process that `bin/spate` starts does. The table's last two rows include that.

## Idle work

An idle cluster of two instances, 20 s old, woke 7,900 times a second: about 5,000 in the store, 1,200 in the coordinators, 720 in the namenodes' loops and 650 in the collector.

- The collector made two commits per partition and pass. The list of pins now says whether the partition has garbage, and the second request is skipped if not.
- Periodic timers run at multiples of their intervals, so that they share wake-ups.
- An `RpcClient` timer at the earliest deadline, instead of every 10 ms, would save a coordinator about 20 wake-ups a second. It changes every simulated schedule,
  and one scenario's loop then finished 5 operations where it requires 6. It was dropped.

## Thousands of clients on one runtime

Each client scans its calls every 10 ms, and a loop iteration runs all due timers. The runtime opened six sockets per iteration, so more clients meant fewer sockets per second.
Every waiting client also queued another attempt after 250 ms. That limit protects a lease, so a client's runtime now opens 128.

| First stat of every client; two instances, a busy machine, one run each | Before | After |
|---|---|---|
| 4,000 direct clients | 38.7 s | 11.5 s |
| 4,000 light clients | not measured | 5.7 s |

Each client still fetches its own routing table over its own connection.

## Against release 0.1

The target was 1.25 times release 0.1's saturated rates. **Both workloads miss it, and `pipeline` has fallen further.** The comparison covers every change since that release.
It ran alternately on 32 cores that ran nothing else:

```sh
DURATION=5s WARMUP=4s JIT_WARMUP=20s bench/single-machine.sh 'pipeline|stat'
```

| | 7fcc23b | 65f9810 | Ratio of medians |
|---|---|---|---|
| `pipeline`, operations/s | 400k, 440k, 419k | 294k, 300k, 321k | 0.72 |
| Its namenode CPU per operation | 28.2, 27.0, 28.3 µs | 43.1, 40.2, 35.0 µs | 1.43 |
| `stat`, operations/s | 1,260k, 1,385k, 1,504k | 1,245k, 1,343k, 1,405k | 0.97 |
| Its namenode CPU per operation | 5.7, 5.7, 5.5 µs | 5.6, 5.9, 5.3 µs | 0.98 |

In all three `pipeline` runs only 10 of the 11 instances served, at a utilization above 0.85. The outlier policy probably ejects one from the saturated fleet, which would explain a third of the loss.
The rest is unexplained. The flush scheduler did not change this rate in its own comparison.

## Where the cores go at saturation

The same workload on a machine that ran nothing else, with each thread's CPU time from `/proc`, and AOT caches that were recorded beforehand. With those caches e81f73c6 had 0.95 times
the release's rate (400k, 391k, 387k against 324k, 411k, 451k), so the 0.72 above did not repeat. Cores, as medians of those three runs:

| `pipeline` | 7fcc23b | e81f73c6 |
|---|---|---|
| 11 namenode loops; of that in the kernel | 10.6; 2.6 | 10.3; 1.8 |
| Their compilers | 0.4 | 1.3 |
| Their collectors | 0.8 | 0.7 |
| Store | 5.0 | 4.9 |
| 6 generator loops | 4.0 | 4.1 |
| Idle | 9.4 | 9.1 |
| Packets per second | 274,000 | 177,000 |

**The namenodes' loops are the limit**, at 90 to 99%. They take 26 µs per operation, and the target needs 20.5. Fewer packets saved 2 µs in the kernel, and the Java code has grown by 3.
The fleet ejected at least three serving instances per run, and cold ones replaced them. [The new outlier policy](outliers.md) ejected 0 to 2, but the compilers still used 0.7 to 1.0 cores.

A loop allocates about 4 KB per operation. Its profile, from one saturated instance on a busy machine, has no large part:

| Part | Share of the samples |
|---|---|
| Protocol Buffers: parsing, builders and encoding, of messages and of rows | 27% |
| First loads in the path memo, the map of directories and the entry index | 16% |
| Kernel | 14% |
| `HashMap` and `LinkedHashMap` | 5% |
| Streams; interface dispatch; the collector's runtime calls; clocks | 3%; 2%; 2%; 2% |
| Exceptions, which include every suspension | 1% |

### Attempts

One run each, on 11 instances. The last two rows are from a later build, and the host withheld 1.2 and 2.0 cores from their `pipeline`. `stat` ran for 3 s, so it compares only within this table.

| Option | `pipeline`, operations/s | Its loops, µs | `stat`, operations/s | Its loops, µs |
|---|---|---|---|---|
| **Defaults** | 381k | 26.4 | 1,300k | 5.9 |
| The JVM's default inlining limits | 344k | 28.2 | 1,325k | 5.4 |
| Local packets charged like remote ones: 30% fewer in `pipeline` | 386k | 26.4 | 1,141k | 6.1 |
| Allocation prefetch of 512 bytes, and no uncommit | 395k | 26.5 | 1,441k | 4.5 |
| That prefetch alone, in all processes | 355k | 28.2 | 1,239k | 6.4 |
| A second thread for inbound connections: system calls and codec (8a9a1c77) | 348k | 33.3 | 751k | 15.4 |

- **Inlining.** After 20 s the compilers still used 4.8 cores, and had taken 273 core-seconds against 124. In two alternating pairs of bursts on 16 virtual machines,
  an operation cost 228 and 209 µs against 203 and 175, and the worst windows were 52 / 89 and 30 / 56 ms against 39 / 81 and 19 / 40. The first pair's spares were probably still training. The limits stay.
- **The second thread** was meant to use the nine idle cores for the 30% of a loop that is not namespace logic. The prototype hands over single messages. The threads woke 30,000 times a second
  instead of 3,000, waited for 7 cores' time in run queues, and neither was above 76% busy. A hand-off in batches was not built.
- **No uncommit** may help `stat`. It was not repeated, and it would keep an idle instance above 150 MiB.
- **Pipelined commits** cost 4 to 5% here: 404k and 393k with one in flight, against 388k and 375k. They stay for [their latency](commit-pipelining.md).
- The fair queue no longer boxes its keys, and row keys are not copied. Those were about 4% and 1% of the samples; their gain is below the noise of a run.

`stat` is limited by the generator's six loops, at 85 to 95% against about 65% for the namenodes. In single profiles on a busy machine, starting a call was 16% of such a loop in release 0.1 and is 28% now.
Seven points of that are the partition hints, and two the client's clock for the lease gate.

What is left would take codecs without message objects, and lookups that overlap their cache misses across a batch. Neither was built.

### Result

[The manual](../docs/speed.md#against-release-01) has 699db8c9: 0.98 times the release's `pipeline` and 0.82 times its `stat`. 8a9a1c77, on another machine, had 0.92 (389k, 394k, 382k against 424k, 435k, 422k)
and 0.83 (1,366k, 1,529k, 1,500k against 1,808k, 1,872k, 1,814k). The difference between those two series is probably the machines'.
With [ten generator threads](load-generator.md) `stat` had 0.89, so the generator is not its whole loss: a namenode takes 5.0 µs against 4.7.
