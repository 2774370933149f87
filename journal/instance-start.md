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
the archive to one JDK build. So the invoker runs `TrainingRun` once. It uses the in-memory store, so the store client's classes are not cached.

## Many starts at once

The invoker first started 0.6 instances per core and second. Growing to 300 on the busy machine, starts took longer than that assumed: 259 JVMs were starting at
once, and starved the coordinators. Now a start waits until earlier ones listen. Under similar load, 10 to 150 instances then took 24 s, at a median of
117 MiB resident (88 MiB proportional, so 600 need about 53 GiB), and draining back to 10 took 12 s.

An idle instance uses about 3% of a core, in 120 wake-ups a second. A profile showed no single cause: renewals, the deferred-commit timer and system calls.
