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
