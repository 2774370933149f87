# Joining a busy fleet

## Problem

A burst that grows the fleet quickly stalled requests for seconds. We reproduced it on a twelfth of the full size: 3 to 50 instances on ten 4-core virtual
machines, `pipeline` from 300 to 21,000 ops/s in 60 s, one instance killed or frozen every 10 s. Temporary logging of slow tasks, late loop iterations and
acquisitions showed three causes.

- A new instance got 100 to 200 partitions at once, because the gradual ramp applied only above 500 ops/s per instance.
- Being the emptiest, it was also the successor of every failed instance.
- It ran in the interpreter, opened every peer connection inside a request, and had half a core, because its compilers had the rest. Iterations took 100 to 170 ms.

## Changes

Single runs, each on top of the row above. A bare TCP echo beside them had a p99 of 13 ms, or 22 ms in the third row, when one machine lost half its CPU time to other tenants.

| Change | Worst-window p99, reads / writes |
|---|---|
| None; two runs | 1,483 / 1,753 ms |
| | 1,499 / 1,630 ms |
| A joining instance compiles and connects before it gets partitions; together with an AOT cache trained on `pipeline` | 336 / 508 ms |
| No optimizing compiler at a target of up to 1,000 ops/s per instance | 85 / 127 ms |

At 420 ops/s an instance never repays C2, and until C2 has run, C1's code also pays for profiling. With both changes and those below, 10 to 600 instances at
250,000 ops/s had 126 / 246 ms; before, 600 instances had reached only 60,000 ops/s, at 3.1 / 4.0 s.

Rejected on paper: warming up on a tiny share of real traffic. An instance needs some hundred slow requests, and ten instances a second make that more than 1% of all.
Warming up before the first lease would delay the first reply, and the recovery when all instances are lost.

## The default fleet

`pipeline` to 250,000 ops/s with the same faults, on 40 machines for namenodes. Single runs.

| CPU target | Instances | Worst-window p99 | Echo p99 | Also changed |
|---|---|---|---|---|
| 75% | 24 | 322 / 436 ms | 10 to 14 ms | One generator lost 31% of its CPU time, and was replaced afterwards |
| 50% | 70 | 56 / 146 ms | 20 to 26 ms | Peers connect back to a joining instance |
| 60% | 50 | 76 / 165 ms | 13 to 21 ms | Smaller, paced handoffs; a ramp that pauses while the loop is busy |

Utilization falls slowly as the fleet grows, because more peers mean smaller batches, so a low target costs many instances. We chose 60%. In the last run, iterations
above 75 ms in new instances occurred mostly after machines had to be shared. We did not measure its two changes alone, nor these: a dominant partition
stays with its compiled owner, and an instance whose renewals are slow gets a smaller share.

Scale-in from 600 stopped at 73 instances, because 600 idle loops at 7% looked like 43 busy cores. Below the target, a third of it now counts as fixed cost.

## On one machine

Growing from 20 to 600 instances on 32 shared cores stopped the service: the invoker started 15 JVMs a second, and each wanted seconds of CPU. It now starts one a second while
the machine is saturated and has more instances than cores. Growth towards 200 then kept p99 at 117 / 145 ms, and reached 110 instances in 42 s.

On a quiet 32-core machine, alternately, 3,000 to 100,000 ops/s in 40 s with a fault every 10 s, for all changes up to 9c15b9b together:

| Worst-window p99 | b0edf09 | 9c15b9b |
|---|---|---|
| Reads | 206, 255, 203 ms | 159, 108, 117 ms |
| Writes | 311, 322, 274 ms | 217, 197, 155 ms |

Seconds without a fault had about 3 / 16 ms at the peak. The worst window is a fault in a fleet of 5 to 10, where one instance's stall is more than 1% of the window's operations.
