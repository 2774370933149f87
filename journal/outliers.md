# Slow machines

Figures are worst-window p99 in ms, reads / writes, on 4-core virtual machines. Each is one run. The large rig has 40 machines for namenodes and a peak of 250,000 ops/s; the small one has 10 and 62,500.

## Problem

The default `pipeline` burst gave 1,851 / 2,064, and 1,679 / 1,991 without a fault. Four of 40 machines caused most of the slow seconds. The assigner needed 5 s to reduce
such an instance to a tenth of a share, and then gave it work again.

The cause is CPU steal. `/proc/stat` showed 0 to 0.8 of 4 cores stolen on most machines, and episodes of 1.5 to 3 cores for some seconds on a few. In one, the renewal delay went from 10 to 100 ms
within 100 ms, and the admission queue reached 300 ms a second later, at a loop CPU time of 0.5.

**Limit.** An instance of 34 has 3% of the load, so it may be slow for 3 s of a 10 s window before it sets the p99, or about 1 s if its peers' operations count. Detection cannot be faster than a few
renewals, 150 to 300 ms.

## Signal

| Option | Verdict |
|---|---|
| Loop CPU time | 0.49 at 2,200 ops/s and 0.53 at 6,400; unchanged by steal |
| Lateness of a timer | 0.2 to 1.5 ms on healthy machines; it omits the network stack |
| Mean of ten renewal delays, and the admission delay in the load report | Built first. It needed 0.8 s for a sudden episode |
| **Renewal delay plus admission delay, in every renewal** | Chosen. It adds no packet |

In the traces of two bursts, a run of renewals above 40 ms was followed by an admission queue of over 50 ms in 112 of 284 cases for one renewal, 46 of 84 for two, 26 of 37 for three and 67 of 74 for more.
So one sample counts for nothing, and three or four eject.

## What failed

| Observation | Cause | Change |
|---|---|---|
| 34 fixed instances: 995 / 909 | Ejected instances returned with a full share, and replacements started on the same hosts | Gradual readmission; hosts are avoided, and ranked by steal |
| 24 fixed instances: 63 ejections and a collapse. 16 collapsed too | At 10,000 ops/s an instance is near its limit, so each ejection overloaded the successors | Eject only with headroom; otherwise reduce the share to 60% |
| A step to the peak in 5 s: 3,031 / 2,982, with 14 ejections in 2.2 s | The first owners were compared with idle newcomers | The threshold grows with the square of the relative load |
| In that run, three instances shared one host and lapsed | Steal counted twice in a host's rank | It counts once, and not for spreading spares |
| One second of 688 / 770 | A spare took a full share on a slow host | A fifth first, and all within 2 s |
| `snakemake`: 9,830 / 9,830 | One partition had 37,000 ops/s. Its owner was ejected, and so was each successor, 0.4 s later, before a report showed its new load | The relative load also comes from the assignment |
| `spark-v1`: 9,568 / 9,503 | Three instances were activated on one slow host, and one kept 319 partitions for 10 s at a fifth of the median rate. Milder ejections had probably used up the headroom | Such an instance needs no headroom |
| A saturated fleet of four ran on three | One missing instance was probably always allowed | A saturated fleet ejects none for delay |

The changes from the step onwards have not been timed by themselves, and the last three not at all.

## Result

On one machine, with four instances at 4,000 ops/s, one process was stopped for 80 of every 100 ms. It was ejected after 0.45 s. That second's p99 was 93 / 197, and the next one's 1.3 / 7.8, against 1.5 / 7.5 before.
`SlowInstanceScenarioTest` checks the same. Of 500 random simulations, the ejections for delay were 15, and those for lapses or isolation 724.

With the first two changes, the default burst on the large rig gave 103 / 163 for `pipeline` and 83 / 111 for `cromwell`. That build also had warm spares, affinity, cheaper takeovers and a new store, and ran on other machines.
The gain of ejection by itself was not isolated.

## Cascades

That policy ejected 17 times in 17 s of a step, 21 times in 27 s with separate clients, and 3 to 10 times in 26 s on one saturated machine. A trace of every renewal showed four causes.

| Cause | Change |
|---|---|
| Near capacity some instance always has the longest queue; in a closed loop the workers accumulate there. Its admission delay was 60 to 500 ms at a scheduling delay of 2 to 10 ms. Ejecting it moved the queue | The two delays are separate. A queue that any owner would have is no evidence |
| A resumed spare restored the headroom within 40 ms, so nothing limited the rate of ejections | Each ejection raises the tolerance, in proportion to the load that it moved |
| A replacement has a small share and compiles, so any queue made it count as collapsed | Collapse is relative to its share, and a compiler explains a queue |
| With all hosts in use, the spare resumed beside a busy instance | Only a host with free cores replaces an outlier |

The scheduling delay needs no allowance for load, so the squared load factor is gone, and with it the immunity of a slow owner of a hot partition. The tolerance bounds a cascade whatever its cause:
samples end at 500 ms, so six doublings stop it, and it then continues at one doubling per 20 s. The test for starvation now reads the same medians, in `FleetCondition`.

Saturated `pipeline` on 11 instances and 32 cores, alternately, for these changes together. The first pair had the most steal.

| | Ejections | 1,000 ops/s |
|---|---|---|
| Before | 10, 3, 4 | 207, 352, 368 |
| After | 1, 0, 2 | 296, 384, 369 |

On the small rig, a separate-client overload had 7 and 16 ejections before, and 3 and 6 after, in different series and builds. A burst to 240 instances on 40 machines had 22. Eighteen were on five hosts; the two that we checked lost up to 43% of their CPU time to steal.

| Option | Verdict |
|---|---|
| A share that follows the delay continuously | Not built: every correction is a handoff from a slow donor, which the next section shows to be the expensive part |
| A fixed budget of ejections | Not built: mild outliers would use it up before a severe one |
| Dividing the lapse score by the present tolerance | `LeaseTest` found an active instance without partitions, and the decay would eject it later. The tolerance at the time of the lapse decides |
| Only the assigned share explains a queue | A backlog outlasts the partitions that caused it, so the reported rate counts too |

## Handoff or takeover

`--faults throttle` stopped one of nine instances for 80 of every 100 ms, at 62,500 ops/s on the small rig. It was ejected after about half a second. Each row is one fault.

| | Read p99 of the fault's second and the next three, ms | Longest operation, ms |
|---|---|---|
| Handoff, with a timeout of 2 s | 1,581, 1,253, 371, 42 | 2,146 |
| | 1,720, 1,401, 508, 20 | 2,326 |
| The same in an earlier build, with ten instances | 276, 60, 17, 14 | 1,032 |
| **Takeover** | 332, 27, 16, 23 | 700 |
| | 375, 45, 30, 56 | 831 |

Seconds without a fault had 8 to 37 ms. We expected the handoff to win, because it keeps the cache. But its work queues behind the donor's backlog, and slows the donor further.
A takeover needs only a renewal from it. Every ejection is now a takeover; mild outliers were not timed both ways.
In a burst on the large rig, five takeovers from outliers with delays of 28 to 50 ms left their seconds with a read p99 of 29 to 66 ms, and longest operations of 161 to 466 ms.

## Tests that compare pids

At a load average near 300 on 32 cores, `HugeDirectoryIT` and `SparePoolIT` each lost a namenode. Neither had crashed: their leases had lapsed two and four times, so the assigner ejected and replaced them.
Four pauses of 600 ms (SIGSTOP) reproduced the ejection in both tests, and the failure in the first. `HugeDirectoryIT` now uses a lease of 2 s, with the same assertions, and passes with the same pauses.
`SparePoolIT` keeps the default, because a longer lease would hide a resumed spare that stalls. It can therefore fail again under such a load.

We rejected accepting a replaced instance in the tests, because one that stalls in garbage collection before it runs out of memory is replaced too.
The replacements started on the same overloaded machine and lapsed as well, so the test for starvation, which reads a smoothed median, did not prevent them. That is unchanged.
