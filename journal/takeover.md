# How long a lost owner stalls its partitions

**Problem.** The bound is 600 ms. Single faults took 316 to 855 ms, and in a 30-minute run the median was 0.6 s and the longest 4.4 s.

A stall here is the longest operation of any client after the fault. Steps that list several changes were measured together.

## In the simulator

The chaos controller's operations at 1,500 per second, from 3 direct and 10 light clients, on 10 instances with a 2 ms round trip. Each figure is the median
and the longest of 30 or 40 seeds, in ms. The driver was a throw-away program; `LoadedFailoverScenarioTest` is its small version.

| Step | Killed | Frozen | Frozen, direct clients only |
|---|---|---|---|
| Start | 245, 274 | 373, 478 | 364, 398 |
| The invoker reports an exit. A silent owner is reassigned at 90% of its lease, and not asked for a handoff. Its intents are queried at once. | 28, 59 | 295, 471 | 252, 303 |
| A light session pings its relay after 150 ms instead of leaving it. Backoff counts from the start of the attempt. | 25, 112 | 319, 331 | 245, 293 |
| The ping is sent after 100 ms | | 270, 293 | 249, 293 |
| All later steps below | 26, 101 | 265, 302 | 243, 302 |

Only the exit report affects a kill in the second row, and only the other changes affect a freeze. What is left of a freeze is the lease:

| `lease.duration` | 100ms | 250ms | 500ms | 1s |
|---|---|---|---|---|
| Frozen | 264, 277 | 265, 302 | 464, 530 | 953, 1,088 |

Below 250 ms the clients' own timeouts set the stall.

## On separate machines

The simulator has no CPU time, and real machines showed another problem. `chaos run random --rate 6000 --seed 1` with a kill, a freeze or a resize every 2.5 s, for 135 or 150 s.
Between 7 and 22 instances shared six 4-core machines, two of which were much slower than the others. Single runs; median and longest of about 23 kills and 19 freezes, in ms.

| Step | Killed | Frozen | Read p99 |
|---|---|---|---|
| The first three steps above | 314, 3,125 | 491, 3,942 | 1,737 |
| Warm instances are the successors. A new instance connects first, and takes load gradually at any load above 500 ops/s. | 208, 1,485 | 389, 1,211 | 311 |
| The faster start of [instance-start.md](instance-start.md) | 213, 1,080 | 429, 895 | 262 |
| Compiler threads at nice 10, by itself | 200, 591 | 362, 1,524 | 150 |
| The broadcast runs beside the claim and omits the expelled owner. Its classes are loaded at start. Successors are ranked by age and utilization. | 166, 655 | 337, 778 | 125 |
| A new instance compiles before it gets partitions, and is generation 0 until then. Compiler threads at nice 7. | 179, 679 | 360, 873 | 116 |
| A takeover is not reversed or rebalanced. One JVM starts at a time. | 204, 600 | 357, 772 | 133 |

The last three rows do not differ beyond the noise. Timelines from temporary logging gave these causes:

- **The least loaded instance is the newest.** It became the successor while it was still interpreted, and took 300 to 800 ms for steps that take a warm one 60 ms.
- **Every takeover waited for every new instance.** The broadcast opened the first TLS connection to a process that could not have a copy, for up to 400 ms.
- **A freeze of about 300 ms was the worst fault.** The instance woke during the takeover and got its partitions back, without their cache. Requests went back
  and forth between it and the successors until the handoff queue reached them: the 1,524 ms above.
- Every stall above 600 ms in the last three runs came within 12 s of a resize that doubled the fleet. Where CPU was sampled, the slower machines were then about 95% busy.
- The assigner learns of a kill 60 to 160 ms after the controller begins it. That includes the controller's calls and the kernel's teardown of the process.

## Options not taken

| Option | Why not |
|---|---|
| A closed connection as the proof of an exit | A reset does not show that the process has ended. Only its parent knows. An adopted instance therefore still costs a lease. |
| Kill a suspected instance, to get that proof | Every long collection would cost a compiled JVM. |
| Claim before the expulsion, and serve reads meanwhile | Writes would still wait, and reads would gain only the last tenth of the lease unless suspicion came much earlier. |
| A renewal flag "has no copies" instead of generation 0 | Unsafe: if one coordinator missed the flag's removal and another restarted, a listing omits an instance that stays valid. A new generation needs no new argument. |

## Regressions that the simulator caught

- Timeouts that grow under congestion counted each operation that one failover had stalled. A busy light session then waited 1.0 to 1.7 s on a frozen relay. Overlapping operations now count once.
- A light session kept its first sample of addresses, and could move from a frozen relay to an instance that had frozen earlier: 4.3 s. Each relayed reply now names a standby.

## An owner lost with the assigner

The assigner's 1.5 s heartbeat timeout is long on purpose (see [assignment.md](assignment.md)). It now drops to 250 ms only while the table lists an instance that has
stopped renewing. In the simulator, freezing both went from 1,953 to 312 ms. The same rule removes a cut-off assigner before it reassigns the majority's partitions to its own side, which the
audit's logs showed it doing after 1 s.

## Can the checks fail?

Each shortcut that safety depends on was broken in turn, against 3,000 seeds.

| Mutation | Caught by |
|---|---|
| A closed connection counts as an exit | Seed 63 |
| A listing omits generation 1 too | Seed 20 |
| A sharer that fetched again during the ping is forgotten with its expulsion | Seed 2,110 |
| The broadcast starts before the expulsion has completed | No seed; now `takeoverDropsACopyFetchedJustBeforeTheExpulsion` |
| A failed claim's broadcast is reused for a later claim | No seed. Each claim now takes its broadcast as an argument. |
