# A cold fleet on too few cores

## Problem

This run exceeded the bound of 600 ms on machines with 8 cores, by stalls of 0.8 to 2.4 s. No answer was wrong.

```sh
spate cluster up --dir D --set autoscaler.instances.min=4 --set autoscaler.instances.max=8 --set autoscaler.spares=2 --set namenode.split.rate=2
spate chaos run random --duration 100s --rate 1500 --seed 1
```

The guess was that cold instances are chosen as successors. **The bound is still missed there**, because the machine is saturated.

## Cause

Four such clusters ran at once on an otherwise idle machine, each pinned to 8 cores, from a new installation. A script read every thread's `schedstat`.
The run starts over a dozen namenodes, and restarts coordinators and store nodes. Cores, in the first 25 s and later:

| Namenodes' loops | Their compilers | Their start and warm-up | Store nodes | Store compilers | Controller | Other | Sum | Loops waiting for a core |
|---|---|---|---|---|---|---|---|---|
| 1.3, 1.1 | 1.5, 1.4 | 0.7, 0.3 | 0.7, 1.1 | 0.8, 0.5 | 0.8, 0.7 | 1.3, 1.4 | 7.1, 6.5 | 2.8, 1.3 |

In the first 25 s a loop waits twice as long as it runs. Operations take up to 1.3 s before any server has had a fault, and 0.6 to 7 s after the kill of a coordinator, which moves no partition.
The optimizing compiler never catches up, so most code runs in the first compiler's profiling tier. Never optimizing it is no better, and only turning the profiling off helps.

## Options

Each cell is one run: the median and the longest stall, in ms. Runs in which the host withheld over 5% of the CPU time are omitted.

| Variant | Instance killed | Instance frozen |
|---|---|---|
| Before | 786, 2,717; 639, 2,782 | 1,415, 1,856; 1,303, 2,519 |
| **A session for each namenode** | 501, 1,052; 460, 2,041 | 615, 1,312; 583, 1,326 |
| One session for the whole cluster | 755, 1,855; 925, 2,126 | 793, 2,204; 938, 1,553 |
| That, with every role's compilers at nice 7 | 956, 6,266; 870, 1,791 | 929, 3,326; 1,147, 4,068 |
| One session, optimizing compilers under `SCHED_IDLE`, and a 0.1 ms time slice for the loops | 1,412, 9,523 | 1,929, 3,639 |
| The first compiler only | 409, 1,489 | 433, 504 |
| Own sessions, and the first compiler only | 344, 817 | 449, 572 |
| That, with the compiler at nice 0 | 543, 1,225; 434, 1,330 | 541, 2,278; 593, 744 |
| Own sessions, and the first compiler only from the fifth instance on | 517, 3,557 | 683, 1,552 |
| That, with the short time slice | 583, 2,117 | 1,033, 3,813 |
| Own sessions, and both compilers at nice 0 | 672, 3,374 | 1,060, 2,231 |
| Own sessions, and only the optimizing compiler at nice 7 | 512, 1,854 | 683, 1,492 |
| Own sessions, and `Tier3DelayOn=0`, which prefers the tier without profiles | 552, 2,129 | 831, 2,191 |
| Own sessions, nice 0, and 20 times the optimizing compiler's thresholds | 606, 1,638 | 1,116, 1,187 |
| Own sessions, profiling but no optimizing compiler | 799, 1,901 | 928, 1,384 |

Outside a CPU cgroup, Linux divides the cores among sessions before it looks at nice levels. `cluster up` gave each role a session, so all namenodes together weighed as much as one coordinator.
Each namenode now has its own. That costs no throughput: saturated `pipeline` on 32 cores served 421, 390 and 375 thousand operations/s before, and alternately 431, 418 and 415 thousand.

On 16 cores the run uses 13 of them in its first 25 s. Once each, kills stalled for at most 458 ms before and 398 ms after, and freezes for 520 and 659 ms.
That last one, at second 74, was the only fault above the bound. It was not traced.

The first compiler alone is best here, but costs a busy instance [a quarter more CPU time](instance-start.md), and a JVM cannot enable the second one later. It therefore stays tied to `autoscaler.target.rate`.
Separate 4-core machines agree. With four instances on each, a kill stalled for a median of 590 ms, and 265 ms with the first compiler only.
With ten on each, 80 cold instances collapsed at 3,000 operations/s with 1,300 lapses; with the first compiler only they served 1,500.

## Wrong guesses

- **The number of partitions.** One instance at times took over all 8,192, which took 180 to 640 ms. [Acquiring the requested ones first](takeover-stall.md#requested-partitions-first) changed nothing measurable, and neither did `partition.count=256`.
- **Safepoints behind starved compiler threads.** The longest took 108 ms. Loops were runnable in 69% of the samples, and blocked on a lock in 5%.
- **The missing AOT cache.** With a cache, and with none being recorded, stalls also took seconds. The runs with a cache, and that with 256 partitions, lost 5% of their CPU time to the host.

Every variant in the table has the acquisition window, which was removed afterwards.
