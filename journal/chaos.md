# Checking every operation of a long run

**Problem.** A linearizability search is exponential in concurrency, and 50 million operations do not fit in memory.

| Option | Result |
|---|---|
| The checker for a few racing groups, and hand-written rules (counters, ledgers) for the bulk | Not built: a second, weaker model of the file system. |
| Small disjoint subtrees, checked in short rounds that end with a listing | Chosen. A sequential round is linear. At about 10,000 operations/s a controller used 0.9 to 1.6 cores, and a 2 GiB heap lasted 30 minutes. |

**Can it fail?** A namenode that acknowledged but skipped 5% of its invalidations was caught after 3.4 s at 1,000 operations/s: a listing returned the
directory that had been renamed away. The 10 s run had 33 violations, and fsck found 2 problems.

**What it found.** No wrong answer. One stall of seconds after a frozen owner, described in client-retries.md.

**The first 30-minute run missed its rate.** It offered 32,000 to 35,000 operations/s to namenodes on 28 cores and completed 25,000 on average.
Four controllers, three of them with `--rate 10000 --duration 30m`, reached 44.6 million operations of the intended 50 million, with 529 faults of instances and
clients and 23 of machines and the network. No answer was wrong, every operation finished and fsck was clean, but single operations took up to 53 s.

| Minutes | Faults | Total rate |
|---|---|---|
| 0 to 8 | One every 2.4 s, with resizing between 10 and 20 or more instances | about 24,000/s |
| 9 to 11 | Machines only | about 44,000/s |
| 11 to 19 | One every 4.4 s, machines too; resizing reached more than 40 instances | 15,000/s towards the end |
| 19 to 30 | One kill or freeze every 5 s | about 25,000/s |

The fault schedule was made lighter twice during the run, to reach the operation count; the controller of minutes 11 to 19 was interrupted and its
operations are not counted. Garbage collection was the first guess, and wrong: sampled pauses were at most 20 ms. Event loops waited for a core about as long as they ran, since every replacement
instance compiles its code anew. In the first ten minutes leases lapsed 771 times for 145 injected kills and freezes, and each lapse causes a takeover. So a
saturated fleet stays correct but amplifies faults. The scenario was then limited to resizing by a third. The independent audit found that less strict, and doubling is back. The run predates the JIT tuning and the pacing of sends.

**The second 30-minute run held its rate.** At add7ced it passed with 58.9 million operations and 626 faults; the p99 was 0.7 s, and the median and longest stalls were 571 ms and 3.2 s after a kill, and 658 ms and 4.4 s after a freeze. It followed a 60 s trial on the same cluster, and its fault schedule was fixed
beforehand. It had newer code, 52 cores for namenodes and resizing limited to a third, so it does not show which of these mattered. It had no network partition or power loss.
Several times the p99 of a second rose above 2 s, once to 5 s, and fell again unaided. The cause was not isolated.

**The third run** followed the changes of [takeover.md](takeover.md), with doubling resizes. Its figures are among [the earlier measurements](earlier-measurements.md#faults). It lost 4 of its 12 namenode machines after 5.5 minutes, to save machine time.
Before that, none of 34 kills and 4 of 41 freezes delayed an operation by more than 600 ms, at most 836 ms. Afterwards 19 of 170 kills and 31 of 181 freezes did. This run had no timeline logging, so a lack of CPU
is the likely cause and not a shown one. A trial of 2 minutes on all 12 machines had stalls of at most 363 ms in 8 kills and 538 ms in 19 freezes.
