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

## The heap had no huge pages

The loop's profile is flat, and its largest entries are first loads of objects. A dependent load over 256 MiB takes 320 ns on these virtual machines, and 180 to 210 ns with huge pages.
Namenodes had `-XX:+UseTransparentHugePages`, but `smaps_rollup` showed 22 of 336 MB in huge pages. Where the kernel's mode is `madvise`, JDK 25's Shenandoah requested them only if `-Xms` equalled `-Xmx`.

Six clusters of one instance, each on 5 cores, ran side by side on a 32-core machine, and the two commits alternated three times. The load was a closed-loop `pipeline` with 400 workers and 100 shared directories,
without training or an AOT cache. The figures are the loop's µs per operation from 32 to 47 s after the start of the load, by run. Two values in a cell are two clusters.

| Variant | Run 1 | Run 2 | Run 3 | Operations/s |
|---|---|---|---|---|
| Before (530a21f3) | 22.3, 22.4 | 20.5, 21.0 | 19.4, 19.3 | 37,600 to 45,500 |
| That with `-Xms` at the maximum: huge pages alone | 20.3 | 19.2 | 18.0 | 40,200 to 48,100 |
| **`HeapHugePages` and the small changes below** | 19.2, 19.5 | 18.1, 18.2 | 17.2, 17.3 | 41,000 to 49,800 |
| That with the JVM's default inlining limits | 17.6 | 16.7 | 14.9 | 43,700 to 56,800 |

Huge pages gain 7 to 9%, and the chosen row 11 to 13%. At 10,000 operations/s the loop went only from 63 to 60 or 61 µs, because packets dominate there.

- **A fixed heap** is one option instead of a class, but a trained spare would never return its memory. `HeapHugePages` instead collapses each new region within 0.5 s. That took 0.5 s of CPU time for 640 MB.
- **The default inlining limits** gain another 8 to 13% once the code is compiled, and about doubled the compiler's time in this window. The limits stay, because compilation is still part of a burst's tail.
  For a fleet that is saturated for long, set `instance.jvm.options=-XX:MaxInlineLevel=15 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500`.

### Small changes, and a prefetch that lost

These are below the noise of a run, so the figures are shares of the loop's samples, from single profiles on a busy machine.

| Change | Before | After |
|---|---|---|
| Creates, mkdirs, renames and deletes are no longer encoded and parsed again to drop unknown fields | 2.2% | 0.4% |
| The fair queue unlinks a node from both orders, instead of purging it later; under overload | 5.5% | 3.4% |
| The split policy samples one operation in 16; under overload | 2.6% | 0.2% |
| Lookups of 16 queued requests are prefetched in stages, so that their cache misses overlap; under overload | 26.6% | 26.9%, half of it in the prefetch |

The commit "Prefetch the lookups of queued requests in batches" has that last one, and a later commit removes it. The guess was a gain of 8%. It ran before the heap had huge pages,
so the page walks may be what did not overlap.

**The floor of about 5 µs is still far.** A loop allocates about 5 KB per operation, over a third of it in Protocol Buffers, and a write's commit takes a tenth of its time.

## The loop, after the trash

A profile of 30,000 samples at 10,000 `pipeline` operations/s per instance, on shared cores, was as flat as before: sends 14%, polls and reads 9%, the codec 12%, and no other method above 2%. Streams over a page's entries were 2.6% in all. Nothing was changed.
A trained instance deoptimized at 11 and 16 sites in its first 30 s of that load, and optimized about 120 methods, so the training covers the workload.
