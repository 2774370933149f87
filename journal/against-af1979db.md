# Why the ported features showed no gain

## Problem

Most server features of af1979db had been ported, yet the one-machine series had 254 µs per operation and 251,000 operations/s, against that commit's 175 and 395,000. The two had never run side by side.

## The comparison

af1979db and 95b295bc alternated on a 32-core machine whose host withheld under 3 core-seconds per run. Each run had a new default cluster, and 15 s after `cluster up`:

    spate bench run pipeline --workers 40000 --profile 3000:3s,3000-100000:16s,100000:10s --fault-interval 10s
    spate bench run pipeline --warmup 8s --duration 8s

CPU time is from each thread's `schedstat`, and packets are from `ss`. Each column is one run. No operation was wrong or unfinished.

| | af1979db, no AOT cache | af1979db | 95b295bc, no AOT cache | 95b295bc | That with `coordinator.query.rate=2500` | That with 13 fixed instances, one shard and `transport.send.pace.local` |
|---|---|---|---|---|---|---|
| Burst: worst-window p99, ms | 232 / 299 | 307 / 242 | 197 / 201 | 59 / 90 | 52 / 87 | 15 / 34 |
| Its p50, ms | 0.53 / 4.9 | 0.42 / 4.5 | 1.25 / 7.8 | 0.64 / 5.2 | 1.36 / 7.1 | 1.52 / 9.0 |
| Its reported CPU per operation, µs | 229 | 195 | 297 | 274 | 252 | 162 |
| Its last 5 s, µs: namenodes' loops | 74 | 71 | 89 | 76 | 70 | 69 |
| Their compilers; collectors | 26; 6 | 14; 5 | 36; 7 | 3; 5 | 4; 6 | 16; 4 |
| Coordinators; store; generator's loops | 4; 24; 37 | 3; 23; 37 | 20; 25; 41 | 18; 22; 43 | 9; 23; 41 | 9; 17; 38 |
| Packets per operation: clients; coordinators; peers; store | 1.48; 0.02; 0.13; 0.36 | 1.51; 0.02; 0.13; 0.34 | 1.27; 0.86; 0.14; 0.23 | 1.53; 0.98; 0.14; 0.23 | 1.58; 0.28; 0.14; 0.20 | 1.23; 0.27; 0.14; 0.11 |
| Saturated, thousand operations/s | 376 | 434 | 286 | 382 | 380 | 358 |
| Its µs: loops; compilers; coordinators; store; generator's loops | 35; 11; 1; 13; 10 | 32; 4; 1; 11; 10 | 41; 17; 3; 14; 14 | 35; 3; 2; 12; 12 | 35; 2; 2; 12; 12 | 31; 2; 2; 15; 11 |

## Causes

**The wrong guess was that the port had lost something on the request path.** At the peak the servers need 124 µs per operation, and af1979db's 116.

- **Training was half of the reported CPU time.** It is not limited to a build's first cluster. Ten instances trained until 20 s after the start, and only then seven spares, until 40 s. The load began at 29 s.
  The last column has one spare. [spare-pool.md](spare-pool.md#a-shorter-training) has the change.
- **Horizon queries are a third of the packets**, and cost 15 µs in the coordinators and about 5 in the loops. They are the price of the guarantee for paused machines. A quarter of the rate saves 15 µs, doubles a read's p50 and adds 2 ms to a write.
- **At saturation the machine is full.** All processes need 65 µs instead of 58, and the rate falls in proportion. 550,000 operations/s needs about 50, generator included.
  A loop's profile has no method above 2%, and 8% of its samples were still in the first compiler's code after 1.3 million operations.
- **A build's first cluster has no training**, and was still compiling on five cores 80 s after its start. That is unchanged. `cluster up` could wait for the AOT cache, but that takes 25 s here and minutes on a busy machine.

af1979db's worst window was not better on this machine: each freeze slowed it for four seconds.

## After the shorter training and the loop's new budget

Three runs of the standard burst to 100,000 operations/s, on a machine that lost under 2 core-seconds per run, with the AOT cache recorded first. They did not alternate with the earlier commit, and the burst above was shorter.

| | Runs |
|---|---|
| Worst-window p99, ms | 11 / 30, 22 / 51, 17 / 42 |
| Read p50, ms | 0.65, 0.63, 0.64 |
| CPU per operation, µs | 177, 172, 173 |
| Reads above 10 ms in the second of each freeze, thousands | 1, 3; 5, 4; 4, 6 |
| Saturated afterwards, thousand operations/s | 314, 326 |

All trainings had ended 24 to 27 s after the start, instead of 40. The loops need 75 to 77 µs at the peak, as before, so the shorter training compiles as well.

The saturated rate is below the 382,000 above, with 9 to 10 µs in the compilers instead of 3. Probably the three kills leave fewer than 16 trained processes, so that the fleet grows by cold starts. That was not tested.

### Policies that alternated within a run

Three more runs held 100,000 operations/s, changed the policy every 5 s, and froze an instance for 0.7 s under each. The fleets grew from 10 or 13 instances to 13 to 15. A star marks a run's first freeze.

| Policy | Reads above 10 ms per freeze, thousands | µs: loops; coordinators | p50, ms |
|---|---|---|---|
| Resumed tasks always go first | 11.1\*, 4.1, 3.4, 2.7, 16.2\*, 2.3 | 83 to 89; 14 to 18 | 0.62 to 0.65 / 5.1 to 5.3 |
| **[They yield during a burst](loop-scheduler.md#bursts-of-resumed-tasks)** | 5.6, 2.3, 12.4, 4.1, 3.3, 4.3 | 81 to 85; 13 to 18 | 0.60 to 0.75 / 5.0 to 5.8 |
| That, and a local packet's charge of 70 µs instead of 25 | 5.7, 3.3, 4.9, 3.3, 4.1, 3.6 | 77 to 83; 12 to 15 | 1.12 to 1.32 / 5.5 to 6.6 |
| That, and 4,000 queries/s for the instances only | 2.7, 1.9, 7.1\*, 3.1, 2.8, 2.2 | 74 to 78; 10 to 12 | 0.61 to 0.63 / 6.2 to 6.4 |

- **This does not establish the scheduler's own gain.** A run's first freeze is the worst, and the later ones hit a larger fleet. The evidence for it is indirect: ten instances had [10,000 to 15,000](control-loop.md#what-a-fault-costs) slow reads per freeze, and now have 1,000 to 6,000.
- A higher charge doubles a read's p50 for about 6 µs.
- Fewer queries of the instances save about 13 µs for 1 ms per write. They would also delay every read of a client that is not busy, such as a mount, so the rate stays. Pacing only the rounds that mutations alone wait for was not built.

An earlier attempt at this comparison lost 14 to 45% of its CPU time to the host. Bursts to 100,000 operations/s then built backlogs of 11 to 37 s, while trainings continued beside the load. Spares still do not end a training when the fleet becomes busy.
