# Autoscaler

## Problem

The load rises 80-fold in a minute, a new instance needs about 10 s to be useful, and the fleet should cost at most 1.5 times one that follows the load exactly.

## Choices

- **Absolute demands, not steps.** Each signal yields a fleet size, so instances that are still starting are never requested twice.
- **The smaller of two consecutive slopes.** A stall is followed by a spike, which one slope would extrapolate.
- **Event loop CPU of warm instances only.** Process CPU is half compiler at first, so each new instance would ask for another.
- **Scale-in to the peak of 20 s.** In `AutoscalerTest`, for 3,000 to 250,000 ops/s and back, the desired size is at least the ideal from 6 s into the ramp,
  and its integral is under 1.2 times the ideal. Draining adds about 15 s at the end.

## What failed

| Observation | Cause | Change |
|---|---|---|
| On separate machines, 60,000 ops/s grew the fleet to 22 and p99 got worse. | Utilization is mostly a cost per packet. More instances mean smaller batches, so it hardly falls. | The CPU target went from 50% to 75%. |
| Seven of ten instances started on one of seven machines. | The other invokers had not reported yet. | For 5 s after an invoker first reports, each gets one instance while any is missing. |
| On one oversubscribed machine, with a target of 200 ops/s, loading the benchmark's files grew the fleet from 3 to 50. It went on to 120, and 36,254 operations timed out. None was wrong. | Starved instances stalled. Draining the backlog looked like a rising rate. | Lapsed leases mark the fleet as starved, which limits it to the core count. A slow store blocks growth for 4.5 s, not for one sample. |
| On saturated separate machines the fleet went from 41 to 106 while throughput fell from 130,000 to 60,000 ops/s. | The same, through CPU and queues. Refusals counted as load, once per retry. | A starved fleet does not grow for CPU or queues. Only executed operations count. |

After these changes, one small run on the oversubscribed machine (load average 95; 200 to 1,400 ops/s in 20 s, held for 15 s; target 200; at most 12) went from 2 to 14
processes, and was back at 2 within 32 s of the load falling. No operation was wrong or unfinished. It cost 1.51 times the ideal, since the scale-in delay exceeds so short a peak.
Its worst p99 was 6.7 s, during scale-out, with 16 lapses; the cause was not isolated from the machine's load. The two failed runs were not repeated.

## The instance limit under freezes

Only active instances counted toward the limit, so each silent one was replaced while it still existed. Freezing all six namenodes for 2 s led to 17 processes.

| Option | Verdict |
|---|---|
| No process above the limit | Rejected: a fixed fleet could not start a replacement first, and a fleet of one could not be replaced without an outage |
| **A tenth more, for all causes together** | Chosen. It is the share that is replaced at a time anyway. Three such freezes now reach 7 processes |

If the allowance is used up, an instance that has been silent for 3 s is killed to make room. The first version counted the instances of an invoker that
does not answer. They cannot be killed, so a lost machine would have blocked its own replacements.

## A fleet with no active instance

Simulation found a permanent outage. The fleet was shrinking from three instances to one when the active one exited. The two draining ones were past their lifetime, so
neither was reused. They kept their partitions, because nothing is reassigned without an active instance, and they filled the process limit, so none could start.

| Option | Verdict |
|---|---|
| Start a process above the limit | Rejected: the partitions wait for its start, and a full platform still deadlocks |
| Reuse an expired instance whenever there is no room | Rejected: it undoes the drain that makes room on a full platform |
| **Reuse one expired or isolated instance if none is active** | Chosen. It is replaced as usual once the others have drained |

## Queueing delay instead of CPU time

On 4-core virtual machines the loop's CPU time is mostly a cost per packet, so it grew the fleet to 52 in about 20 steps, with two instances on twelve hosts. The median instance of fixed fleets of 34 and 24, during a `pipeline` burst:

| Operations/s | 2,300 | 4,700 | 7,200 | 9,700 (of 24) |
|---|---|---|---|---|
| Loop CPU time | 0.54 | 0.57 | 0.59 | 0.79 |
| [Queueing delay](outliers.md), ms | 2.9 | 4.9 | 4.6 | 9.3 |

The fleet of 34 held 250,000 ops/s, and those of 24 and 16 collapsed, partly through ejections. The guess that a small fleet would be faster, because it sends fewer packets, was wrong.
With later code, 28 and 40 instances had similar quiet seconds, and a fault's second had a read p99 of 193 to 309 ms with 28 for `pipeline`, against 41 to 56 ms with 35 to 40 for `cromwell`.

The delay is flat until shortly before the limit, so it cannot be the early signal. The rate's slope is: a steep rise resumes the spares at once, and the delay corrects what remains.
Going from 10 to 40 instances in one step at 20,000 ops/s cost one second with a p99 of 32 / 68 ms. The bursts took 1.2 to 1.5 times the ideal instance-seconds.

| Observation | Cause | Change |
|---|---|---|
| The fleet shrank from 40 to 28 while the load still rose, and the worst seconds followed | The overshoot left the scale-in window after 20 s | No scale-in during a rise, or for three delays after it |
| A step in 5 s was answered after 2.9 s, at 110,000 ops/s | The slope came from medians over 4.5 s | Three consecutive samples decide |
| Replacements got the worst hosts | The overshoot had used all the others | It leaves 15% of the hosts |

These three changes have not been timed on separate machines.

## Hundreds of instances, and their loss

These single runs have `autoscaler.target.rate=417`, `pipeline` and 4-core virtual machines. They rehearse 600 and 500 instances on fewer machines; the full sizes have not run on this design.

| Burst with a fault every 10 s | Worst-window p99, ms | Probe p99, ms | Machines' CPU time |
|---|---|---|---|
| To 75 instances on 10 machines, at 31,250 ops/s; 10 spares | 58 / 102 | 18 | 70 to 94% in the rise, 65% at the peak |
| To 240 on 40, at 100,000 ops/s; 230 spares | 99 / 158 | 72 | Up to 87% in the rise, 50 to 80% at the peak |

The default fleet on 40 machines has 42 to 60 / 72 to 121 ms, on other days. An operation costs a namenode 870 to 940 µs here, idle time included, against about 100 in the default fleet.
In the first run, p99 was about 55 / 100 ms while cold instances joined, and 25 / 50 afterwards. With 600 simulated instances, the assigner's tick takes 1.7 ms of every 20, and its longest 130 ms, when all are lost.

| All instances killed | Result |
|---|---|
| 63 on 10 machines, at 5,000 ops/s | p99 below 110 ms after 4 s; the longest operation took 3.0 s |
| 200 on 40, at 16,000 ops/s | Still below the offered rate after 17 s, when a second kill ended the run |
| 175 on 35, at 14,000 ops/s, with **one join per four cores** | p99 32 / 63 ms after 4 s; the longest operation took 1.5 s; all 175 were back after 15 s |

In the failed run the replacements all started within 10 s, and each compiled and connected to every peer. The machines were 97% busy, and the median loop got a quarter of a core.
After 9 s, only 45 instances had finished preparing and owned partitions, and about four leases lapsed each second. The invoker's limit had not helped, because it ends when a JVM listens.
The autoscaler's limit on growth did not apply, because the desired size had not changed. Applying it to the actual size would have allowed the same 10 s, so the limit counts the instances that are still joining.

## The cost of a day

The estimate was 1,030 core-hours: 576 for the store, 298 for namenodes, 85 for trainings and 72 for coordinators. [The manual](../docs/autoscaling.md#cost-of-a-day) has the present calculation.

| Part | Measurement | Change |
|---|---|---|
| Trainings | 1,017 core-seconds for 20; [91 starts in two hours](spare-pool.md#lifetime) instead of 455 | 85 to 19 |
| Coordinators | 0.54 cores for all three at 3,000 ops/s on one machine, and 0.43 in a burst to 62,500 on the store's machines | They need no machines. At 250,000 ops/s they have only run on their own |
| Namenodes at night | At 3,000 ops/s on one machine, ten use 2.1 cores and three use 0.84. Two bursts from three to 62,500 ops/s had no second above a read p99 of 29 ms before their first fault | A minimum of 3 saves 164. The default stays 10, the size that the requirements name; a burst from 3 to 250,000 ops/s has not run |
| Namenodes at the peak | 36 in the last standard burst | |
| Store | Three nodes collapsed at 250,000 ops/s, and six is the smallest size that has carried it | None |

The goal of 700 is missed by the store, which takes 576 because it is sized for the peak all day. With the default fleet it would have to fit in 16 cores.
