# Batching sends on a contended machine

**Problem.** One 32-core machine served 430,000 operations/s in a closed loop, but a burst to 250,000 with faults built a backlog of seconds while a fifth of its cores were idle.

Unless stated otherwise, figures are single runs on a new default cluster, and pairs are the worst-window p99 of reads / writes:
`bench run pipeline --workers 40000 --profile 3000-250000:40s,250000:20s --fault-interval 10s`. Most had a diagnostic thread in each process.
The host was shared: two runs of the same servers gave 428 / 533 and 168 / 248 ms.

## The generator was the first cause

A watchdog printed the Java and kernel stacks of any loop that was 45 ms late. Nearly all such loops were the generator's, in `fallocate`. ZGC commits heap in the
allocating thread, an untouched page cost 15 µs on this machine, and a stall made the heap grow further. Earlier single-machine bursts probably measured this too.

| Generator's heap | Its own delay, p99 | Burst |
|---|---|---|
| Grows on demand | 428, 256, 313 ms | 6.8 / 6.8 s, 0.9 / 1.0 s, 2.9 / 3.0 s |
| **2 GiB touched at its start, a minor cycle every 0.7 s** | 3.7, 2.3 ms | 428 / 533, 168 / 248 ms |

## Loops that are never idle

Sixteen loops were 60% busy at 50,000 operations/s and 75% at 250,000: spare time goes into smaller batches. At the peak the machine sent 460,000 packets per second.
Each loop also spent 15 to 30% of its time in a run queue, against 1 to 2% with 12 instances. A failover's extra work then had no CPU to run on.

| Option | Burst | Stat p50 | Server CPU per operation |
|---|---|---|---|
| ZGC, at most 11 instances | 4.6 / 4.7 s | 5.6 ms | 100 µs |
| ZGC, local sends always paced at 1 ms | 438 / 537 ms | 3.0 ms | 109 µs |
| ZGC, namenode heaps touched at the start | 251 / 326 ms | 2.1 ms | 112 µs |
| ZGC, the three failover changes below | 150 / 211 ms | 1.0 ms | 110 µs |
| Also [Shenandoah](instance-start.md), a minimum of 10 instances, and routes asked from an active link | 145 / 189 ms | 1.3 ms | 105 µs |
| That, at most 13 instances | 169 / 205 ms | 0.7 ms | 97 µs |
| That, 16 instances always paced at 2 ms | 35 / 73 ms | 4.7 ms | 88 µs |

Always pacing costs a closed loop of 128 workers 30% of its rate even at 1 ms ([speed.md](speed.md)). So the interval follows the cause: a loop reads its own run queue time
every 100 ms. Above a threshold, at first 3%, the interval grows to 2 ms within a second; otherwise it decays to zero in six. The machine's CPU load was the other candidate signal. It was not built, because it
is as high in a closed loop that waits for no core.

The first run of that rule gave 4.8 / 4.9 s, while the host withheld 15% of the CPU and the previous build's closed-loop rate fell to a third. Pacing cannot replace missing cores.

**That rule did not let go.** On a machine that ran nothing else, alternately with 3183e12, it cut the burst's read p99 from 4,653, 442 and 659 ms to 463, 158 and 221 (with all other changes of this page).
But 128 closed-loop workers after the burst got 29k, 31k and 29k operations/s, against 48k, 70k and 69k. Probably waking an idle core counts as a wait too. The loop must now also be runnable
for 60% of the time. Two runs for each threshold, with a ramp of 35 s; the host withheld about 10 core-seconds from each first run and 1.5 from each second:

| Wait threshold | Burst, read p99 | Server CPU per operation | 128 workers | 1,000 workers |
|---|---|---|---|---|
| 4% | 264, 107 ms | 106, 101 µs | 67k, 70k | 160k, 179k |
| **8%** | 276, 125 ms | 109, 104 µs | 67k, 71k | 173k, 193k |
| 13% | 371, 162 ms | 110, 112 µs | 70k, 71k | 200k, 195k |

Unpaced, 1,000 workers on those 16 instances got 249k and 261k on a quiet host. That loss is the price of the burst's p99; `transport.send.interval=0ms` turns pacing off.

## Result

Alternately, on a machine that ran nothing else. The host withheld 262, 24 and 2 core-seconds from the old runs, and 44, 2 and 3 from the longer new ones. Each version has its own generator.

| | 3183e12 | 2c143f8 |
|---|---|---|
| Burst, read p99 | 1,950, 1,229, 494 ms | 487, 253, 166 ms |
| Burst, write p99 | 2,064, 1,352, 618 ms | 582, 324, 215 ms |
| Its server CPU per operation | 119, 123, 122 µs | 106, 101, 102 µs |
| 128 workers | 48k, 70k, 71k | 66k, 72k, 69k |
| 1,000 workers | 155k, 273k, 262k | 198k, 246k, 228k |
| Saturated, 11 instances | 353k, 421k, 444k | 398k, 417k, 423k |

Four saturated instances got 224–239k. They had 252–285k at b86e66b on another machine, so the tenuring age of 1 may cost a small fleet 10%. That was not separated.

## Failover changes, measured together

- **More successors in a small fleet.** Three or four instances each took 30% more load, all of it cache misses. Up to 60 instances the share is now 0.5% per instance.
- **A dropped partition is freed in passes.** A woken instance spent up to 140 ms emptying its cache, and could lapse again.
- **A reclaimed directory leaves the cache and the sharer table** at once, instead of by eviction.

Later, packet counts showed 6,200 messages per second to the coordinators, where renewals explain 1,000. Each first write of a key that a lost instance had shared expelled it again.
An owner now expels it from all its partitions in one query. `SharingScenarioTest` counts the queries; the gain was not timed.

## A kill, step by step

Milliseconds after the signal, over five kills at up to 100,000 operations/s with ZGC: sockets closed at 22 to 34, the exit was reported at 54 to 98,
the median partition was claimed at 69 to 115 and writable at 71 to 145. Half of it is the kernel freeing the heap. The invoker could prove an exit sooner from `/proc`.
We did not build that, because freezes take twice as long and decide the worst window.
