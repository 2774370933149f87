# A pool of trained, suspended spares

## Problem

The standard burst had a worst-window p99 of 1,851 / 2,064 ms on the autoscaled fleet. A new instance owned its first partitions 10 to 16 s after it was requested, and then
compiled on 0.5 to 1.2 cores beside its event loop. The first ten instances, which had seen 300 operations/s each, did the same. Every takeover started the compiler again.

The limit for adding an instance is one signal and three round trips: the resume request, a renewal and a routing table. That is about 10 ms, with no compilation.
The hardware is 4-core virtual machines unless stated. Each figure is one run.

## Suspension

| Option | Cost of a waiting spare | Verdict |
|---|---|---|
| A drained instance that keeps renewing | 3% of a core, and a place in every takeover's broadcast | 40 spares take more than a core |
| An instance that parks itself | Nearly none | Not built: it needs a new lease state, and the JVM's own threads still wake |
| **`SIGSTOP` by the invoker** | No CPU time; 182 MiB | Chosen |

A suspended instance is a frozen one, which the protocol already tolerates, so no invariant changed. The coordinators forget its registration once its grants have expired, and it starts a new
generation when it resumes. The invoker records the suspension in a file, which lets a new invoker or assigner tell a spare from a fault. 500 simulator seeds resumed 740 spares.

On 40 machines, 40 spares were suspended when the load began, 45 s after the start; 38 of them after 32 s. They held 7.1 GiB, and the 50 trainings had used 2,417 core-seconds.
Thirty spares were active 35 to 176 ms after one decision, 29 of them within 76 ms. Spares expire with `instance.lifetime`, so a pool of 40 costs an estimated 2.6 cores at the default of 15 minutes.
Exempting them would save that, but old code would then outlast the lifetime.

## Training

The earlier warm-up ran on a fake network, clock and store, so it compiled neither the transport nor the store client. The prototype of a full training ran clients and servers in the namenode's JVM, and reached 1.6 GiB.
Now only namenodes run there. The coordinator, store and clients are a child process, and the AOT cache is recorded from the same run.

Two instances on a shared 32-core machine, with TLS and without the AOT cache, in their first 8 s of `pipeline` at 12,000 operations/s. Times are core-seconds of both instances.

| Variant | Compiler, before the load | Compiler, under load | Event loops | Deoptimizations |
|---|---|---|---|---|
| No training | 4.8 | 11.5 | 13.0 | 422 |
| Training | 24.0 | 2.5 | 9.9 | 120 |
| The same, with `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 26.9 | 2.7 | 9.8 | 12 |
| Those, with `CompileThresholdScaling=0.3` | 35.0 | 4.0 | 8.8 | 18 |
| **Training with lock contention, a large directory and a superuser** | 20.8 | 2.4 | 9.7 | 56 |

On separate machines, the threads beside the event loop of the slowest instances used 0.65 cores in the first 10 s of a rise before, and 0.24 after. They include the collector.
In a resumed spare's first 2.5 s, 13% of its loop's samples were still in the interpreter. Loopback cannot reach the branches for a remote peer, which is the likely cause.

`-Xlog:codecache` showed that the JVM discards a method after 8 to 36 collections without a call. With a collection every 3 s, a quiet minute would undo the training of handoffs and takeovers.
`NmethodSweepActivity=0` turns that off. Its gain was not measured separately.

### On one machine

`cluster up` first disabled the training, because 17 of them take about 850 core-seconds. Its instances then compiled during the first burst. These are runs of the burst to 100,000 operations/s on 32 cores, 15 s after `cluster up`, with the AOT cache unless stated.
"Short" is a ramp of 16 s and three faults. Runs with over 30 stolen core-seconds are not valid, and are listed anyway.

| Variant | Worst-window p99, ms (stolen core-seconds) | Read p50, ms | Compilers, µs per operation |
|---|---|---|---|
| No training, no AOT cache | 48 / 93 (5) | 0.77 | 50 |
| No training | 76 / 117 (63), 66 / 111 (62), 31 / 72 (10) | 0.95, 0.94, 0.75 | 26 |
| **300 tasks**, alternating with those | 36 / 62 (13), 110 / 195 (52), 15 / 46 (16) | 0.69, 0.76, 0.69 | 9 to 13 |
| The same, earlier | 55 / 65 (6) | 0.68 | 15 |
| 1,500 tasks, which last into the ramp | 868 / 905 (24) | 1.00 | 31 |
| 1,500 tasks, and the load after 40 s; short | 13 / 31 (3) | 0.69 | 12 |
| No training; short | 66 / 133 (45) | 1.03 | 30 |
| `AOTCompileEagerly` instead; short | 47 / 94 (39) | 1.22 | 32 |
| That, a longer recording and `Tier2ProfileDelayFactor=10`; short | 37 / 76 (12) | 0.76 | 42 |
| Those, with both trap limits at 0; short | 68 / 82 (6) | 0.85 | 60 |
| Those three and 100 tasks; short | 14 / 36 (2) | 0.64 | 25 |
| 600 tasks and `Tier2ProfileDelayFactor=10` | 457 / 455 (21) | 1.57 | 50 |
| C1 only; short | 627 / 524 (2) | 3.28 | 5 |
| The default inlining limits and a query rate of 3,000, no AOT cache; short | 877 / 774 (1) | 5.98 | 152 |

The worst windows are too noisy to rank the two alternating rows. The ramp is not: its worst second before the first freeze had a read p99 of 9 to 13 ms with 300 tasks, and of 19 to 96 ms without.
With the cache's profiles, 300 tasks compile as many methods as 1,500, about 2,100. So a training has 300 tasks if it has the cache, and `cluster up` trains only then. That costs about 50 core-seconds more in the compilers at the start, and the drivers' time.

The burst to 250,000 operations/s, alternating: 3,981 / 3,883 ms (41 stolen core-seconds) and 1,016 / 979 (1) without training, and 506 / 467 (4) and 295 / 266 (0) with it. The last had a longest operation of 3.3 s, in a second without a fault, which was not traced.

Eager compilation would have needed no workload. But the JVM compiles a method early only once every class that the recording had initialized for it is initialized, which left 1,250 of 2,000, and it spent 4 s per instance on C1 code for the rest.

## Wrong guesses

- **A machine whose instance has a low utilization has cores for a training.** A resumed instance looks idle until it has its share. After that was fixed, trainings started beside suspended spares, which then resumed.
  In a step to 250,000 operations/s, three machines ran three instances each, and two of them had most of the lapsed leases. A busy fleet now reserves four cores for every instance, suspended or not.
- **An instance that is needed now should train first.** Its preparation timed out, and it served while it trained. It now gets the brief warm-up.
- **An ejected instance should be ended.** Its replacement was a cold start on an equally slow machine. It now returns to the pool.
- **`nice` lowers the priority of the AOT recording.** Under `ThreadPriorityPolicy=1`, a JVM that runs as root sets its threads' levels itself.

## Proving an exit early

The kernel closes a killed process's sockets and notifies its parent only after it has freed the heap. The invoker now polls the `PF_EXITING` flag in `/proc` every 10 ms, and reports the exit once every thread has it.
In three kills of 200 MiB instances on one machine, the assigner reacted after 3 to 11 ms. The sockets closed after 29 to 38 ms, and the process was reaped after 31 to 47 ms.
The worst second's p99 was 82 / 117 ms without training. A robust futex would need no polling, but needs native calls in both processes.

## Steps and total loss

These runs precede the first two corrections above.

| Run | Result |
|---|---|
| To 62,500 operations/s in 5 s, 10 machines | Worst-window p99 664 / 647 ms; no backlog at the end of the rise |
| To 250,000 in 5 s, 40 machines | 3,031 / 2,982 ms. The decision came 2.9 s after the rise began, and 12 instances were then ejected for their load |
| Every serving instance killed at 40,000 operations/s, with an empty pool | First answers after 3 s, the full rate after 8 s, no backlog after 16 s |
| 125 instances and their spares killed at 10,000 operations/s, 10 machines | 7 s, 11 s and 19 s. This cold fleet had already stalled when its load began, before the kill |

Starting JVMs limits the last run: a 4-core machine started about one a second.

Two later steps to 62,500 operations/s gave 532 / 606 ms, and 2,032 / 2,040 ms with both trap limits at 0. Neither measures the training: every one had failed on a permission error in its own workload,
which only the instances' logs showed. The threads beside the loop were back at 0.7 to 0.8 cores.

## A shorter training

The trainings of a local cluster [ran into its first load](against-af1979db.md#causes). Each took about 48 core-seconds, a third each in the driver, the loops and the compilers, and the spares waited for the first ten.

With the profiles of an AOT cache, the JVM compiles a method at its first notification, after 128 calls. The workload only has to get there. These are single trainings on four cores with about 50% steal, which inflates every time. They share one cache.

| Variant | Core-seconds: driver; loops; compilers | Total | Optimized methods |
|---|---|---|---|
| 300 tasks, 2,048 partitions | 19; 25; 19 | 67 | 2,142 |
| 256 partitions, and about half the operations per task | 18; 20; 20 | 61 | 2,154 |
| **That with 120 tasks, and notifications after 32 calls** | 11; 13; 17 | 43 | 2,173 |
| 64 tasks, and after 16 calls; profiled | 10; 11; 17 | 40 | 1,561 |

The last one ended while the compiler had a queue, so a training now waits up to 30 s for that, and queued methods no longer expire. Faults follow the tasks instead of a timer, because a slow machine got more of them and became slower still.
The optimizing compiler's single thread now sets a training's duration, so the assigner counts two cores for one instead of three.
