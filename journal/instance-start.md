# Instance start and JVM options

## Problem

An instance should serve within 1 s, idle in 150 MiB, pause for a few milliseconds at most, and share one core with its collector and compiler.

Unless stated otherwise, figures are single runs of three instances under `pipeline` at 20,000 ops/s, on 32 AMD EPYC cores at a load average of 40 to 100.
Times are inflated by that load; CPU seconds and memory much less. "Start" is from the fork to the first lease.

## Collector

| | Pause p50, p99 | Collector CPU in 27 s | Resident under load |
|---|---|---|---|
| G1, 5 ms goal | 20 ms, 86 ms | 4.3 s | 288 MiB |
| Serial, 8 MiB young | 15 ms, 69 ms | | 206 MiB |
| Generational Shenandoah | 0.07 ms, 0.5 ms | | 564 MiB |
| The same, a young cycle every 3 s | 0.08 ms, 1.8 ms | 9.6 s | 350 MiB |
| ZGC | 0.02 ms, 0.06 ms | | 934 MiB |
| **ZGC, a minor cycle every 3 s** | 0.02 ms, 0.06 ms | 4.2 s | 327 MiB |

The guess was that a small young generation would keep pauses at a few milliseconds. It did not, on separate machines either (Serial: 22 ms).
ZGC costs compressed references.

## Compiler

In its first 45 s an instance spent almost as much CPU in the compiler (15 s) as in its event loop (17 s). On separate machines, at 11,000 ops/s per instance:

| | Event loop utilization | Compiler CPU |
|---|---|---|
| Default | 69% | 20 s |
| C1 only | 84% | 2 s |
| **`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800`** | 66% | 11 s |

Transparent huge pages had no effect. For hundreds of lightly loaded instances on few cores, `instance.jvm.options=-XX:TieredStopAtLevel=1` is cheaper.

## AOT cache

| | Start without | Start with | Idle resident, with |
|---|---|---|---|
| ZGC, load average 38 | 0.83 s | 0.59 s | 121 MiB |
| ZGC, load average 85 | 1.86 s | 1.33 s | 113 MiB |
| Serial, load average 75 | 1.23 s | 0.89 s | 100 MiB |

Recording a real instance would give better profiles, but JDK 25 writes the recording at exit, so the first burst would have no cache. Recording at build time ties
the archive to one JDK build. So the invoker runs `TrainingRun` once. Its first version recorded a whole cluster in one JVM for 3 s, without the store client.

## Many starts at once

The invoker first started 0.6 instances per core and second. Growing to 300 on the busy machine, starts took longer than that assumed: 259 JVMs were starting at
once, and starved the coordinators. Now a start waits until earlier ones listen. Under similar load, 10 to 150 instances then took 24 s, at a median of
117 MiB resident (88 MiB proportional, so 600 need about 53 GiB), and draining back to 10 took 12 s.

An idle instance uses about 3% of a core, in 120 wake-ups a second. A profile showed no single cause: renewals, the deferred-commit timer and system calls.

## Second pass, on a machine that ran nothing else

One run per row. Six instances are killed, and 5 s later their successors get `pipeline` at 60,000 ops/s after a 3 s ramp.
CPU time is one instance's, over 6 s. Rows 3 to 6 also have `ArchiveRelocationMode=0` and `TrimNativeHeapInterval`.

| | Read p99 in the first 3 s, ms | Later, ms | C2 early, s | Collector later, s | First reply, ms | Resident under load, MiB | Creates/s in one directory |
|---|---|---|---|---|---|---|---|
| 1. First training | 1,155, 346, 40 | 3–17 | 3.6 | 0.39 | | 396 | 101k |
| 2. A real namenode process is recorded under `pipeline` for 10 s | 20, 5, 9 | 2–5 | 3.2 | 0.31 | 689 | 375 | 106k |
| 3. **Also `SkipTier2IfPossible`, `ZTenuringThreshold=1`, `ZUncommitDelay=5`** | 12, 3, 4 | 2–4 | 2.4 | 0.14 | 652 | 351 | 123k |
| 4. Generational Shenandoah, huge pages | 14, 2, 2 | 1–4 | 2.4 | 0.55 | 401 | 324 | 127k |
| 5. G1, 8 MiB young, huge pages | 13, 9, 9 | 7–9 | 1.8 | 0.21 | 382 | 235 | 72k |
| 6. Serial, 6 MiB young, huge pages | 8, 7, 7 | 5–6 | 2.1 | 0.20 | 422 | 163 | 57k |

The host withheld 291 and 96 core-seconds in rows 1 and 2, and at most 15 afterwards, so the gains over those rows are overstated by an unknown amount.
That may be the cost of a new virtual machine's first touch of its memory. Later experiments touched 48 GiB first, and still had starved runs.

ZGC stays, for its pauses. It starts 250 ms later than the others: JDK 25 archives no heap objects for it, so about 400 lambda and method handle classes are generated
at each start. Shenandoah's two control threads wake 1,800 times a second, which is 4% of a core in every idle instance.

| Later attempt | Result |
|---|---|
| The warm-up runs in virtual time, beside Netty's initialization | First reply after 566 ms under load, against 652 ms idle. Kept. |
| A minor cycle every 0.5 s, so that the heap grows less | Resident 205 against 341 MiB, but collector 0.59 against 0.15 s, and read p99 of 3–6 against 1–5 ms. Dropped. |
| Default inlining again | Event loop 11% cheaper and a hot directory 10% faster, but C2 needs 5.7 s against 2.5, and the first second's p99 is 92 ms. Dropped. |

### Idle cost

- An idle owner of all 8,192 partitions used 9% of a core in its event loop. A fifth of an idle loop's samples were the deferred-commit timer, which visited every partition ten times a second.
  It now runs only while a partition has an unsent commit.
- That instance still woke 250 times a second. We suspected renewals, but it was not idle: the content collector sends a fleet 137 requests per second, whatever its size.
- Of its 185 MiB, 84 were heap for 18 live: a takeover's garbage stayed committed for 30 s. It is now returned after 5 s. Without relocation,
  about 12 MiB more of the AOT cache is shared with other instances, and trimming the C heap returns 6 MiB.

## Third pass: generational Shenandoah

A load that misses the processor's caches took 230 to 530 ns on this machine, and a namenode's profile is mostly such loads. ZGC has neither compressed references
nor, with Linux's default for shared memory, huge pages. One run each of `pipeline` on 11 instances, without the AOT cache, after the generator's stalls were [fixed](send-pacing.md):

| | Saturated, operations/s | Namenode CPU per operation | The same at 100,000/s | Read / write p99 there |
|---|---|---|---|---|
| ZGC | 427k | 25.7 µs | 87 µs | 4.3 / 17 ms |
| ZGC, 1.5 GiB | 498k | 23.7 µs | 84 µs | 2.0 / 12 ms |
| **Generational Shenandoah, huge pages** | 547k | 21.1 µs | 76 µs | 1.6 / 11 ms |
| G1, 64 MiB young, huge pages | 563k | 19.9 µs | 68 µs | 7.0 / 18 ms |

**That gain did not repeat.** Alternately, on a machine that ran nothing else and with the final options, ZGC needed 26.5 and 27.7 µs, Shenandoah 27.5 and 27.6, and
Shenandoah with a tenuring age of 1 (and a longer uncommit delay, not adopted) 24.9 and 26.8. Shenandoah stays for its start and its smaller entries.

The earlier objection, its control threads' wake-ups, yields to `ShenandoahControlIntervalMin=25`: an idle instance uses 3.6% of a core, as before.
The first reply comes after 376 ms, and an entry takes 122 bytes instead of 136.

With its defaults, two overloaded instances fell from 122k to 58–72k operations/s. The log showed an old collection every few seconds, and its pacer lets the allocating thread sleep.
Without the pacer, with a 1.5 GiB heap and old collections at 60% growth, they served 100–131k against a capacity of 115k, with no pause above 0.8 ms. The three options were changed together.

## A replaced jar

With a two-class program, JDK 25 ran the cached class after its jar had been replaced, whether the class path or a manifest named that jar. The invoker computed the cache's
key once, from the newest mtime. It now computes it at each start from every jar's size, inode and ctime, since an archive or `cp -p` can keep the mtime.
Hashing the jars' contents would add their reading to each start. Both the invoker and `bin/spate` discard a cache whose jars changed during its training.
