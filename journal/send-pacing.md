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

## One flush scheduler

The rules above became three mechanisms: a pacer that parked the loop, a delay read from `/proc`, and a deferral that a backlogged namenode requested.
All three delayed every message, lease renewals and peer calls included, although most of those share a packet with nothing.

`FlushScheduler` replaces them. It flushes each connection at most once per round, so only a busy connection waits. Each packet lengthens the round
by a *charge*: 100 µs between machines and 25 µs within one, times u / (1 − u) at a loop utilization of u. A round lasts at most 4 ms.

### On separate machines

4-core virtual machines, a fixed fleet, steady `pipeline`, no fault. Namenodes and generators changed their policy every 3 s by the wall clock, so the policies alternated within one run.
Latencies are medians over those slots, as p50 / p99 in ms. These prototypes had a fixed charge, and the first packet of a round was free. Loops were about half utilized.

| 10 instances, 62,500 operations/s, 4 or 5 slots each | Reads | Writes | Busy cores: namenode's machine; its loop | Generator's machine; its loop |
|---|---|---|---|---|
| The loop parks for 1 ms (before) | 5.9 / 24 | 21 / 69 | 1.45; 0.51 | 1.40; 0.44 |
| The loop parks for 3 ms | 9.1 / 25 | 25 / 78 | 1.17; 0.41 | 1.02; 0.33 |
| No batching | 4.7 / 21 | 19 / 70 | 1.55; 0.53 | 1.71; 0.61 |
| **A charge of 100 µs** | 5.2 / 22 | 20 / 71 | 1.50; 0.52 | 1.54; 0.56 |
| 200 µs | 6.0 / 23 | 20 / 76 | 1.39; 0.50 | 1.27; 0.51 |
| 400 µs | 9.8 / 27 | 26 / 89 | 1.17; 0.44 | 1.00; 0.47 |

| 40 instances, 250,000 operations/s, 8 or 9 slots each | Reads | Writes | Namenode's machine; its loop | Generator's machine; its loop |
|---|---|---|---|---|
| No batching | 5.4 / 24 | 24 / 110 | 1.50; 0.48 | 1.81; 0.59 |
| 50 µs | 5.9 / 26 | 24 / 125 | 1.51; 0.48 | 1.83; 0.59 |
| **100 µs** | 5.8 / 26 | 23 / 101 | 1.42; 0.47 | 1.73; 0.56 |
| 200 µs | 6.7 / 26 | 23 / 107 | 1.35; 0.45 | 1.65; 0.55 |
| 100 µs, and the loop polls for 1 ms before it sleeps | 5.4 / 40 | 24 / 118 | 1.85; 0.88 | 1.98; 0.77 |
| The loop parks for up to 1 ms before it polls | 6.5 / 26 | 25 / 111 | 1.39; 0.43 | 1.71; 0.52 |

**The guess that fewer packets would lower p99 was wrong.** Halving them saved a fifth of a machine's CPU time and raised every latency. The round trip probe's worst-window p99
was 17 ms in the smaller run, so the reads' tail is mostly the machines'. CPU steal was 0.3 to 0.6 cores per machine under every policy. Busy polling did not help either.

### Two corrections

- With a free first packet, a loop that sends one packet per iteration never starts a round. A unit test found that. Every packet now counts, and a round with a single connection ends at once.
  The tables therefore understate the batching of the final rule.
- With a fixed local charge of 30 µs, a saturated namenode spent 13.6% of its samples in sends, against 3.6% with the old deferral. Hence the factor for utilization.

### On one machine

32 cores that ran nothing else, 13 new instances without an AOT cache, alternately. The second column also has the changes under "Idle work" in [cpu-per-operation.md](cpu-per-operation.md).

| `pipeline` | Three pacers | One scheduler |
|---|---|---|
| Saturated after 14 s, operations/s | 221k, 283k, 319k | 251k, 288k, 300k |
| 250,000/s for 6 s with a kill: read p99, s | 3.6, 1.3, 2.5 | 3.3, 1.3, 1.7 |
| Its generator, core-seconds | 35, 27, 27 | 38, 34, 35 |
| 128 workers, operations/s | 65k, 58k, 71k | 69k, 74k, 75k |

Both were overloaded in the second row, so it does not show whether the old rule's gain in a burst is kept. A saturated instance with hundreds of busy connections,
which could defer for 24 ms before, was not measured. Neither was a light session under overload.
